package org.lattice.domain.budget;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import org.lattice.platform.Loop;

/** One loop's part in counting how many of something each account has on the whole node. */
public final class Tally {
  private final ConcurrentHashMultiset<String> onNode;
  private final Multiset<String> own = HashMultiset.create();
  private final int most;

  /** Those of one name count together. What this one has counted ends with its loop. */
  public Tally(Loop loop, Commons commons, String name, int most) {
    this.onNode = commons.counts(name);
    this.most = most;
    loop.whenClosed(
        () -> {
          own.forEachEntry(onNode::remove);
          own.clear();
        });
  }

  /** Counts one more, unless the account has the most already. */
  public boolean take(String account) {
    if (onNode.add(account, 1) >= most) {
      onNode.remove(account);
      return false;
    }
    own.add(account);
    return true;
  }

  public void release(String account) {
    if (own.remove(account)) {
      onNode.remove(account);
    }
  }
}
