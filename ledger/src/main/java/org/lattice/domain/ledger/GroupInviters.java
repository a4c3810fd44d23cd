package org.lattice.domain.ledger;

import org.lattice.document.Refusal;

/** Who may add one of this domain's groups to a conversation. */
public final class GroupInviters {
  private GroupInviters() {}

  public static void check(Ledger ledger, String group, String inviter) throws Refusal {
    if (!GroupRows.mayInvite(ledger.store(), group, inviter)) {
      throw GroupRows.exists(ledger.store(), group)
          ? new Refusal(
              Refusal.FORBIDDEN,
              "The operator of " + ledger.domain() + " does not let you add " + group + ".")
          : new Refusal(Refusal.UNKNOWN_ACCOUNT, "There is no group " + group + ".");
    }
  }
}
