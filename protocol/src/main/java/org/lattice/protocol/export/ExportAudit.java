package org.lattice.protocol.export;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.HostClock;
import org.lattice.protocol.HostClock.Times;
import org.lattice.protocol.Replay;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Version;
import org.lattice.protocol.VouchedKey;
import org.lattice.protocol.proto.ExportProto.Page;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.Verifier;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * Runs a follower's checks on an exported history. It keeps the document and a hash for each
 * version, and reads one page at a time.
 */
public final class ExportAudit {
  private final Trust trust;
  private final long nowMillis;
  private final Predicate<Version> excused;
  private final Predicate<Signatures.Claim> excusedHead;
  private final Conversation document;
  private final List<ByteString> hashes = new ArrayList<>();
  private final Map<ByteString, Signer> signers = new HashMap<>();
  private final Signatures signatures = new Signatures(signers::get);
  private final SortedSet<String> domains = new TreeSet<>();
  private final Map<ByteString, VouchedKey> vouched = new HashMap<>();
  private final SetMultimap<String, String> vouchedRoots = TreeMultimap.create();
  private final Verifier verifier = new Verifier();

  /** A follower that dropped bad history keeps the good part of its block without a signed head. */
  private final List<Segment> unsigned = new ArrayList<>();

  private final List<Long> misplaced = new ArrayList<>();
  private final RangeSet<Long> onHostsWord = TreeRangeSet.create();
  private long read;
  private HostClock clock = HostClock.UNCORRECTED;

  /**
   * The first head whose key had ended, unless a good one has followed: that vouches for the whole
   * chain below it. A follower may have stored such a head before it knew of the revocation.
   */
  private @Nullable Doubt endedHead;

  private record Doubt(BadHistoryException fault, long goodVersion) {}

  private ExportAudit(
      String conversation,
      Trust trust,
      long nowMillis,
      Predicate<Version> excused,
      Predicate<Signatures.Claim> excusedHead) {
    this.excused = excused;
    this.excusedHead = excusedHead;
    this.trust = trust;
    this.nowMillis = nowMillis;
    this.document = Conversation.empty(conversation);
    hashes.add(document.hash());
  }

  /** Checks a whole file. The exception names its first fault, and how much is good before it. */
  public static ExportAudit of(InputStream in, Trust trust, long nowMillis)
      throws IOException, BadHistoryException {
    return of(in, trust, nowMillis, _ -> false, _ -> false);
  }

  /**
   * The same, but the authors' keys of some versions, and the host's of some heads, may have ended.
   *
   * @param excused is asked about each version once, in order. Such an author's domain need not be
   *     trusted either.
   * @param excusedHead is asked about each head whose key had ended, in order
   */
  public static ExportAudit of(
      InputStream in,
      Trust trust,
      long nowMillis,
      Predicate<Version> excused,
      Predicate<Signatures.Claim> excusedHead)
      throws IOException, BadHistoryException {
    Page first = ExportPages.next(in);
    if (first == null || !Names.isConversation(first.getConversation())) {
      throw new BadHistoryException("the file is not an exported history");
    }
    ExportAudit audit =
        new ExportAudit(first.getConversation(), trust, nowMillis, excused, excusedHead);
    try {
      audit.checkFile(first, in);
    } catch (BadHistoryException e) {
      Doubt doubt = requireNonNullElse(audit.endedHead, new Doubt(e, audit.hashes.size() - 1L));
      throw doubt.goodVersion() == 0
          ? doubt.fault()
          : new BadHistoryException(
              doubt.fault().getMessage()
                  + "; the history is good up to version "
                  + doubt.goodVersion());
    }
    return audit;
  }

  /** The conversation at the file's last version. */
  public Conversation document() {
    return document;
  }

  /** Whether the history hash at some version of the file is this one. */
  public boolean passesThrough(ByteString hash) {
    return hashes.contains(hash);
  }

  /** The domains whose signatures were checked. */
  public SortedSet<String> domains() {
    return domains;
  }

  /** The fingerprints of the roots that were taken on the host's word, by domain. */
  public SetMultimap<String, String> vouchedRoots() {
    return vouchedRoots;
  }

  /**
   * The versions whose edits stand elsewhere than they were made, as release 0.2.0 could put them.
   */
  public List<Long> misplaced() {
    return misplaced;
  }

  /** The versions that lack their authors' signatures, because messages were erased there. */
  public RangeSet<Long> onHostsWord() {
    return onHostsWord;
  }

  private void checkFile(Page first, InputStream in) throws IOException, BadHistoryException {
    Page page = first;
    checkPage(page);
    while (!page.getLast()) {
      page = ExportPages.next(in);
      if (page == null) {
        throw new BadHistoryException("the file is cut short, or a page cannot be read");
      }
      checkPage(page);
    }
    if (endedHead != null) {
      throw endedHead.fault();
    }
    if (!unsigned.isEmpty() || read == 0) {
      throw new BadHistoryException("version " + read + " lacks the host's signature");
    }
    if (in.read() >= 0) {
      throw new BadHistoryException("the file goes on after its last page");
    }
  }

  private void checkPage(Page page) throws BadHistoryException {
    int format =
        page.getVouchingsCount() == 0 ? ExportPages.FORMAT : ExportPages.FORMAT_WITH_VOUCHINGS;
    if (page.getFormat() != format) {
      throw new BadHistoryException(
          "the file has format %d, and this release reads %d".formatted(page.getFormat(), format));
    }
    if (!page.getConversation().equals(document.id()) || !page.getUnknownFields().isEmpty()) {
      throw new BadHistoryException("a page is damaged, or of another conversation");
    }
    try {
      for (ByteString info : page.getSignersList()) {
        Signer signer = Signer.parse(info);
        signers.put(signer.id(), signer);
      }
      for (Vouching vouching : page.getVouchingsList()) {
        VouchedKey key = VouchedKey.parse(vouching, Names.hostOf(document.id()), verifier);
        if (vouching.getCorrectionsCount() > 0) {
          clock = HostClock.of(key, verifier);
        } else {
          vouched.put(key.signer().id(), key);
        }
      }
    } catch (UntrustedException e) {
      throw new BadHistoryException(String.valueOf(e.getMessage()));
    }
    for (ByteString segment : page.getSegmentsList()) {
      add(Segment.parse(segment));
    }
    if (page.getVersion() != read) {
      throw new BadHistoryException(
          "a page should reach version " + page.getVersion() + " but ends at " + read);
    }
  }

  private void add(Segment segment) throws BadHistoryException {
    if (!segment.conversation().equals(document.id())) {
      throw new BadHistoryException(span(segment) + " are of " + segment.conversation());
    }
    if (segment.after() > read || segment.end() <= read) {
      throw new BadHistoryException(span(segment) + " stand where " + (read + 1) + " should");
    }
    ByteString hash = unsigned.isEmpty() ? document.hash() : unsigned.getLast().endHash();
    if (!(unsigned.isEmpty()
        ? Blanks.agree(segment.hashAt(read), hash)
        : segment.hashAt(read).equals(hash))) {
      throw new BadHistoryException(span(segment) + " continue another history");
    }
    // A node that writes a block while it exports may send the start of that block twice.
    unsigned.add(segment.suffix(read));
    read = segment.end();
    if (segment.head() != null) {
      check(Segment.join(unsigned));
      unsigned.clear();
    }
  }

  private void check(Segment segment) throws BadHistoryException {
    List<Version> timeless = segment.versions().stream().filter(excused).toList();
    for (Signatures.Claim claim : Signatures.claims(segment)) {
      Version version = claim.version();
      boolean anyTime = !claim.head() && timeless.contains(version);
      Times made = anyTime ? Times.at(0) : clock.made(version.entry(), trust);
      if (!anyTime || trust.domains().contains(claim.domain())) {
        checkKey(claim, made.withAt(Math.min(nowMillis, made.atMillis())));
      }
      domains.add(claim.domain());
    }
    signatures.verify(segment);
    if (segment.isOnHostsWord()) {
      onHostsWord.add(Range.openClosed(segment.after(), segment.end()));
    }
    hashes.set(Math.toIntExact(segment.after()), segment.outline().afterHash());
    Replay.onto(
        document,
        segment,
        version -> hashes.get(Math.toIntExact(version)),
        version -> misplaced.add(version.number()));
    segment.versions().forEach(version -> hashes.add(version.hash()));
  }

  private void checkKey(Signatures.Claim claim, Times times) throws BadHistoryException {
    String subject = "version " + claim.version().number() + " is signed with a key that ";
    Signer signer = signers.get(claim.proof().getSigner());
    if (signer == null) {
      throw new BadHistoryException(subject + "the file lacks");
    }
    VouchedKey key = vouched.get(signer.id());
    if (key != null && !trust.domains().contains(claim.domain())) {
      claim.checkKey(key, trust, times);
      vouchedRoots.put(claim.domain(), key.rootFingerprint());
      return;
    }
    try {
      trust.admit(signer.info());
    } catch (UntrustedException e) {
      throw new BadHistoryException(subject + "is not trusted: " + e.getMessage());
    }
    try {
      claim.checkKey(signer, trust, times);
      if (claim.head()) {
        endedHead = null;
      }
    } catch (BadHistoryException e) {
      if (!claim.head() || !signer.domain().equals(claim.domain())) {
        throw e;
      }
      if (excusedHead.test(claim)) {
        endedHead = null;
      } else if (endedHead == null) {
        endedHead = new Doubt(e, document.version());
      }
    }
  }

  /** Null at the end of the file, or if what follows is no page. */
  private static String span(Segment segment) {
    return "versions " + (segment.after() + 1) + " to " + segment.end();
  }
}
