package org.lattice.domain.inbox;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.GivenPage;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;

/** Lists and searches this shard's part of any account's inbox. */
public final class Inboxes {
  /** A listing holds its page, and the places that it has yet to visit. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int PLACE_BYTES = 256;
  private static final int MOST_LISTING_BYTES = 8 << 20;
  private static final Stretch WHOLE = new Stretch(Point.TOP, null, Stretch.NOT_BEGUN, _ -> false);

  private final Listing.Parts listingParts;
  private final Loads scans;
  private final GivenPages givenPages;
  private final Consumer<GivenPage> siblings;

  public Inboxes(
      Loop loop,
      BackgroundWork background,
      PendingCalls calls,
      Ledger ledger,
      Places places,
      Consumer<Command> leader,
      Gathering gathering,
      GivenPages givenPages,
      Consumer<GivenPage> siblings) {
    this.givenPages = givenPages;
    this.siblings = siblings;
    this.listingParts =
        new Listing.Parts(
            loop,
            background,
            // Searches take turns among themselves, so no other work waits for each of them.
            BackgroundWork.awaited(loop),
            new SearchLine(loop),
            calls,
            ledger,
            places,
            leader,
            gathering);
    this.scans = new Loads(loop, ledger.cache().commons(), "scans");
  }

  /** {@code reading} is told each conversation at the moment when its document is at its head. */
  public CompletableFuture<Portion> list(
      String address, InboxQuery query, Stretch stretch, Consumer<String> reading) {
    return new Listing(listingParts, this, address, query, stretch, reading).start();
  }

  /** One conversation, archived or not, unless the inbox lacks it. It needs no index. */
  public CompletableFuture<Portion> only(
      String address, String conversation, Consumer<String> reading) {
    InboxQuery query = new InboxQuery("", null, "", 1);
    return new Listing(listingParts, this, address, query, WHOLE, reading).startWith(conversation);
  }

  public CompletableFuture<Portion.Prospect> prospect(
      String address, InboxQuery query, Stretch stretch) {
    return new Listing(listingParts, this, address, query, stretch, _ -> {}).prospect();
  }

  /** The account's last changed conversations, of which none is read. */
  public CompletableFuture<List<String>> latest(String address, int most) {
    return prospect(address, new InboxQuery("", null, "", most), WHOLE)
        .thenApply(found -> found.next().stream().map(Point::conversation).toList());
  }

  /** About how much memory a listing of the account's inbox takes. */
  public long listingBytes(String address) {
    long places = listingParts.places().mostSpare(address);
    return Math.min(MOST_LISTING_BYTES, PAGE_BYTES + places * PLACE_BYTES);
  }

  public GivenPages givenPages() {
    return givenPages;
  }

  /** Returns the id of the page that follows {@code before}. A repeated call makes another. */
  long give(long before, Collection<String> conversations) {
    long id = listingParts.loop().random().nextLong(1, Long.MAX_VALUE);
    GivenPage page = GivenPages.of(id, before, conversations);
    givenPages.keep(page);
    siblings.accept(page);
    return id;
  }

  /** Paces the counting of unread messages, which may go through all of a large document. */
  Loads scans() {
    return scans;
  }
}
