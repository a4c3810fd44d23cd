package org.lattice.domain.ledger;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lattice.document.WriterId;

/**
 * Every table of the store. A key is the table's letter, then its parts: names end in a zero byte
 * and numbers are big-endian, so that keys sort as their parts do. A letter is any byte but the
 * first and the last, printable or not. Old stores may hold unused rows under 'n'.
 */
public enum Keys {
  /** No parts: Shards. */
  SHARDS('M', Owner.ROOT),
  /** Issuer, subject: the name of the account that was last linked to them. */
  IDENTITY('=', Owner.ROOT),
  /**
   * A time, and then a {@link #TOKEN} key, or "" and a digest that has been used: nothing. A time,
   * "i" and a hash: Inviting.
   */
  EXPIRY('!', Owner.ROOT),
  /** Kind, id: ResourceRow. */
  RESOURCE('$', Owner.ROOT),
  /** Kind, attribute, its value, and unless that is unique an id: that resource's id. */
  RESOURCE_BY('%', Owner.ROOT),
  /** A group's id, a user's id: the name of that user's account. */
  GROUP_MEMBER('&', Owner.ROOT),
  /** Kind, a folded word of a name, an account's name or a group's id: all of its words. */
  NAME_WORD('?', Owner.ROOT),
  /** A key that only the root has: the last Row that was written to it, without that key. */
  SPARE('*', Owner.ACCOUNTS),
  /** Address, an address or a domain whose invitations it declines: since when. */
  BLOCKED('{', Owner.ACCOUNTS),
  /** Conversation, address that someone whom it blocks has added: the version that did so. */
  DECLINED('}', Owner.CONVERSATION),
  /** Log index, place in that entry: the Rows of accounts that the other shards are to copy. */
  ACCOUNT_CHANGE('7', Owner.ROOT),
  /** No parts: the root's log index of the last {@link #ACCOUNT_CHANGE} that this shard has. */
  ACCOUNTS_THROUGH('6', Owner.EACH),
  /** No parts: the last log entry whose Rows the store has had. */
  ROWS_THROUGH('4', Owner.EACH),
  /** No parts: MarkList. */
  MARKS('8', Owner.EACH),
  /** No parts: Holding. */
  HOLDING('9', Owner.EACH),
  /** No parts: Mustered. */
  MUSTERED('#', Owner.EACH),
  /** No parts, after a split: the key from which this node has yet to delete the other side's. */
  SHEDDING('0', Owner.EACH),
  /** Name: the log index that created the account. */
  CREATED('A', Owner.ACCOUNTS),
  /**
   * No parts: when the domain last started from an empty store or a backup, in milliseconds.
   * "newcomers": when format 6 began.
   */
  BEGAN('B', Owner.EACH),
  /** Log index, conversation, address whose standing there may need stating: nothing. */
  REVIEW('V', Owner.CONVERSATION_AFTER_INDEX),
  /** As {@link #REVIEW}, for what nobody is waiting to see. */
  LATE_REVIEW('W', Owner.CONVERSATION_AFTER_INDEX),
  /** A number, an address or "" for all: the {@link #INBOX} key to go on from in reviewing it. */
  SWEEP('T', Owner.EACH),
  /**
   * No parts: nothing, or from format 5 that number. Earlier releases' invitations have been given
   * their sweep.
   */
  SWEPT('U', Owner.EACH),
  /** No parts: nothing. This store has no long hosted document in an outdated format. */
  REBUILT('D', Owner.EACH),
  /** Name: AccountRow. */
  ACCOUNT('a', Owner.ACCOUNTS),
  /** Conversation, last version: a Segment, or a pack of several. See {@link StoredBlocks}. */
  BLOCK('b', Owner.CONVERSATION, Holds.TEXT),
  /** Log index, hosted conversation: nothing. Each conversation stands at its last change. */
  CHANGE('c', Owner.CONVERSATION_AFTER_INDEX),
  /** Conversation: this node's checked document, at some version of the stored history. */
  DOCUMENT('d', Owner.CONVERSATION, Holds.TEXT),
  /**
   * No parts: a Position whose epoch, plus the log's era, is this domain's epoch. It began after
   * that index.
   */
  EPOCH('e', Owner.EACH),
  /** Host: the Position up to which we hold its changes. Host, "latest": what it changed last. */
  CURSOR('f', Owner.HOME),
  /** Conversation: a filter of its text, which only earlier releases write and read. */
  TRIGRAMS('g', Owner.CONVERSATION, Holds.TEXT),
  /** Conversation: ConversationRow. */
  CONVERSATION('h', Owner.CONVERSATION, Holds.HASHES),
  /** Address, conversation that they were once added to: the log index that last did so. */
  INBOX('i', Owner.CONVERSATION_AFTER_NAME),
  /** Conversation, version counted down, history hash: this node's checked document then. */
  CHECKPOINT('j', Owner.CONVERSATION, Holds.TEXT),
  /** Author, conversation, writer, number: KeptRow. */
  KEPT('k', Owner.CONVERSATION_AFTER_NAME, Holds.TEXT),
  /** Conversation, author, writer: the link of the last delta before those in the outbox. */
  LINK('l', Owner.CONVERSATION, Holds.HASHES),
  /** Address, conversation: the version that they have read, and what tells it from another. */
  READ('m', Owner.CONVERSATION_AFTER_NAME, Holds.HASHES),
  /** Address, conversation: ChoicesRow. */
  CHOICES('~', Owner.CONVERSATION_AFTER_NAME, Holds.HASHES),
  /** Address or "everyone", conversation, version counted down, message: MentionRow. */
  MENTION('@', Owner.CONVERSATION_AFTER_NAME, Holds.HASHES),
  /** Log index, conversation, address or "everyone", version: PushDue. */
  PUSH_DUE('<', Owner.CONVERSATION_AFTER_INDEX),
  /** Conversation, digest: FileRow. */
  FILE('(', Owner.CONVERSATION, Holds.TEXT),
  /** Conversation, digest: DueRow. */
  FILE_DUE(')', Owner.CONVERSATION, Holds.TEXT),
  /** Conversation, upload that is unfinished: its length so far. */
  FILE_BEGUN('[', Owner.CONVERSATION),
  /** Conversation, upload: the log index that finished it. */
  FILE_ENDED(']', Owner.CONVERSATION),
  /** Conversation, upload, place: 64 KiB of a file, or its rest. */
  FILE_CHUNK('|', Owner.CONVERSATION, Holds.TEXT),
  /**
   * Address or other domain: the bytes of the files that it has made this shard store. With a
   * shard: the part that that one added.
   */
  FILE_USE('_', Owner.EACH),
  /** Address or other domain, conversation, a number: the bytes of quota that are being claimed. */
  FILE_CLAIM('.', Owner.CONVERSATION_AFTER_NAME),
  /** No parts: the last conversation whose history was read for files, or nothing once all were. */
  FILE_STOCKTAKING(';', Owner.EACH),
  /** Conversation, digest, an author or "": NamingRow. */
  FILE_NAMING(0x90, Owner.CONVERSATION, Holds.TEXT),
  /** Conversation, digest, address: UploaderRow. */
  FILE_UPLOADER(0xcc, Owner.CONVERSATION, Holds.TEXT),
  /** Followed conversation: the mark of an erasure that keeps its users from it. */
  VEIL(0xcd, Owner.CONVERSATION),
  /** Conversation, address: the version from which it may read, if the past is hidden. */
  JOINED(0x91, Owner.CONVERSATION),
  /** Conversation: nothing if its past is hidden from those who join, and 1 if it is shared. */
  HISTORY_CHOICE(0x92, Owner.CONVERSATION),
  /** No parts: when the last backup that a node sent whole was taken, in milliseconds. */
  BACKED_UP(0x93, Owner.ROOT),
  /** Conversation: ErasureRow. It stays for good, so that nothing brings the conversation back. */
  ERASURE(0x94, Owner.CONVERSATION),
  /** Conversation whose erasure has work left for the leader: nothing. */
  ERASURE_DUE(0x95, Owner.CONVERSATION),
  /** Conversation that a restore found erased in old data, and has yet to close: its Erasure. */
  ERASURE_FOUND(0x96, Owner.CONVERSATION),
  /** An address of this domain, a conversation, or "" for everything: HoldRow. */
  LEGAL_HOLD(0x97, Owner.ACCOUNTS),
  /** A hosted conversation, or "" for all: after how many days without a change it is erased. */
  RETENTION(0x98, Owner.ACCOUNTS),
  /** No parts: ScrubRow. */
  SCRUB(0x99, Owner.ACCOUNTS),
  /** No parts: the number of the scrub that this shard's last drop needs. */
  SCRUB_WANTED(0x9a, Owner.EACH),
  /** No parts: a random number, which changes whenever a hold is placed. */
  HOLDS_PLACED(0x9b, Owner.ACCOUNTS),
  /** Conversation that has erased messages: BlankingRow. */
  BLANKING(0x9c, Owner.CONVERSATION),
  /** Such a conversation that is hosted: its Blanking. */
  BLANKING_PLAN(0x9d, Owner.CONVERSATION),
  /** Such a conversation, until a scrub has made it blank: BlankingJob. */
  BLANKING_JOB(0x9e, Owner.CONVERSATION),
  /** The same after that scrub, at a node whose store has not had it. */
  OWED_JOB(0xce, Owner.CONVERSATION),
  /** No parts: the last scrub that this node's store has had. */
  OWN_SCRUB(0xcf, Owner.EACH),
  /**
   * Conversation in which a restore found later erasures of messages in old data: BlankingNotice.
   */
  BLANKING_FOUND(0x9f, Owner.CONVERSATION),
  /** Host: how many of its erasures are of conversations of which this domain had nothing. */
  UNHELD_ERASURES(0xa0, Owner.HOME),
  /** Hosted conversation: the days of retention that an owner has set, unless a cut took that. */
  OWN_RETENTION(0xa1, Owner.CONVERSATION),
  /** Hosted conversation, digest of a request to erase messages: the version that it chose at. */
  ERASURE_KEY(0xc4, Owner.CONVERSATION, Holds.HASHES),
  /** One of this domain's groups: GroupRow. */
  GROUP(0xb0, Owner.ACCOUNTS),
  /** Conversation, one of this domain's groups that was ever let into it: GroupInvitation. */
  GROUP_INVITATION(0xb1, Owner.CONVERSATION),
  /** Conversation, address of this domain: the version that banned it. */
  BANNED(0xb2, Owner.CONVERSATION),
  /** Address, open conversation that it has joined: nothing. */
  OPEN_JOINED(0xb3, Owner.CONVERSATION_AFTER_NAME),
  /** The same, the other way round. */
  OPEN_JOINER(0xb4, Owner.CONVERSATION),
  /** Name, id of a group of the directory that it was ever in, or "": see {@link PastMembers}. */
  EVER_MEMBER(0xc8, Owner.ACCOUNTS),
  /** No parts: PushKey. */
  PUSH_KEY('^', Owner.ACCOUNTS),
  /** Address, conversation that they had been in before: the version that last added them. */
  ADDED_AGAIN('>', Owner.CONVERSATION_AFTER_NAME),
  /** Conversation, author, writer, number: a delta. */
  OUTBOX('o', Owner.CONVERSATION, Holds.TEXT),
  /**
   * Conversation, author, writer, number of a delta in the outbox: its place in the order of
   * holding.
   */
  HELD_AT(',', Owner.CONVERSATION),
  /** Domain that shares a conversation with us: nothing. */
  PEER('p', Owner.EACH),
  /** Peer: the rule level that it last declared. */
  LEVEL(0xa8, Owner.EACH),
  /** Peer without a {@link #LEVEL}, raised conversation, its address there: nothing. */
  AWAITS_LEVEL(0xa9, Owner.CONVERSATION_AFTER_NAME),
  /** Conversation, another that once named it as its parent: nothing. */
  REPLY('q', Owner.CONVERSATION_AFTER_NAME),
  /** Conversation, author, writer: Refusal. */
  REFUSAL('r', Owner.CONVERSATION),
  /**
   * Conversation, author, writer, number: the link of the first such delta to be refused. With a 0
   * after that: the heir that it named.
   */
  REFUSED_LINK('F', Owner.CONVERSATION, Holds.HASHES),
  /** Conversation, author, writer: the Denial of an HTTP write. */
  DENIAL('N', Owner.CONVERSATION, Holds.HASHES),
  /** Conversation, address, place: a LastRole that a restore has yet to act on. */
  LAST_ROLE('P', Owner.CONVERSATION),
  /** Conversation, address, author, writer, number of a LastRole that was acted on: nothing. */
  SETTLED_ROLE('I', Owner.CONVERSATION),
  /** No parts, while restored nodes log their withdrawals; and each node: its bid for a turn. */
  WITHDRAWING('O', Owner.EACH),
  /** No parts: the Coverage of the old data that restores have acted on. */
  COVERAGE('1', Owner.EACH),
  /** A locked account, or a role that a restore left in doubt: why. */
  DOUBT('2', Owner.EACH),
  /** Conversation, address whose invitation there counts only once the copy is current: nothing. */
  AWAITED('3', Owner.CONVERSATION),
  /** Signer id: signer info. */
  SIGNER('s', Owner.EACH),
  /** Name, SHA-256 of the token: TokenRow. */
  TOKEN('t', Owner.ACCOUNTS),
  /** As {@link #TOKEN}, for one whose row has been deleted: nothing. */
  ENDED_TOKEN('E', Owner.ACCOUNTS),
  /** Host, signer id: the host's Vouching for that key's root. */
  VOUCHING('v', Owner.EACH),
  /** Conversation, domain, id of a signer of that domain whose Vouching it relies on: nothing. */
  VOUCHED('w', Owner.CONVERSATION),
  /** No parts: this node's {@link KeyClock}, in milliseconds. */
  KEY_CLOCK('z', Owner.EACH),
  /** No parts, while key time lags: since which key time, and the last shown time believed. */
  LAG('G', Owner.EACH),
  /** An hour that a leader's doubtful clock showed: the latest that it can truly have been. */
  WRONG_CLOCK(0xc9, Owner.EACH),
  /** Host: the Vouching with the corrections of its clock. Our own is not signed. */
  CORRECTIONS('K', Owner.EACH),
  /** No parts: the secret of {@link Hallmarks}. "upgraded": nothing, if the domain is older. */
  HALLMARK('H', Owner.EACH),
  /** No parts: the epochs of the backups that this store descends from, oldest first. */
  LINEAGE('C', Owner.EACH),
  /** Followed conversation: a SignedHead that stands in for the one stored with that version. */
  RENEWED_HEAD('J', Owner.CONVERSATION, Holds.HASHES),
  /** Host: the id of the last of its keys for which its conversations' heads were renewed. */
  RENEWED_FOR('Q', Owner.HOME),
  /** No parts: RecencyRow. */
  RECENCY('Z', Owner.EACH),
  /**
   * No parts, if the domain was ever restored: nothing. If only overridden: the log index then. A
   * host: the log index and era at which its history was back. A host and "clock": that index, and
   * the host's clock then.
   */
  RESTORED('R', Owner.EACH),
  /** Conversation that was stopped, and may lack history behind its host's cursor: nothing. */
  LACKING('L', Owner.CONVERSATION),
  /** Hosted conversation of which this node's history is not the leader's: nothing. */
  DIVERGED('S', Owner.CONVERSATION),
  /**
   * No parts, from a restore until nothing is left to borrow; and a host and a domain that has
   * given all that it holds of that host's: nothing.
   */
  BORROWING('Y', Owner.EACH),
  /** Host: its Audience. */
  AUDIENCE('X', Owner.HOME),
  /** Hosted conversation that a recovery is cutting: the Command that continues it. */
  SEAM('u', Owner.CONVERSATION, Holds.TEXT),
  /** Hosted conversation, and two versions between which a block lacks a signature: nothing. */
  HOLE('`', Owner.CONVERSATION),
  /** Hosted conversation, last version, the one before the first: one of the {@link Patches}. */
  PATCH('"', Owner.CONVERSATION, Holds.TEXT),
  /** Conversation to which this replica could not apply a log entry: Parked. */
  PARKED(0xc0, Owner.CONVERSATION),
  /** Such a conversation, log index, place: a Round with one of its commands since. */
  PARKED_COMMAND(0xc1, Owner.CONVERSATION, Holds.TEXT),
  /**
   * Hosted conversation, after a restore: the version after which its history came from the end of
   * an old log, which may not have been committed.
   */
  UNSURE(0xd8, Owner.CONVERSATION),
  /** Conversation that old data showed a restore as erased: KeptBefore. */
  KEPT_BEFORE(0xd9, Owner.CONVERSATION),
  /** Stopped conversation: nothing. */
  STOPPED('x', Owner.CONVERSATION),
  /** No parts, while recovering from a backup; and each peer that has since reported: nothing. */
  RECOVERY('y', Owner.EACH);

  public static final byte[] NOTHING = {};

  private static final Owner[] OWNERS = owners();

  private final int letter;
  private final Owner owner;
  private final Holds holds;

  /** What an erasure must take out of a table. */
  public enum Holds {
    NOTHING_WRITTEN,
    /** Hashes of deltas, histories or requests, which could confirm a guess at their text. */
    HASHES,
    /** What users wrote or uploaded, be it only a file's name. */
    TEXT
  }

  Keys(int letter, Owner owner) {
    this(letter, owner, Holds.NOTHING_WRITTEN);
  }

  Keys(int letter, Owner owner, Holds holds) {
    this.holds = holds;
    checkArgument(letter > 0 && letter < 0xff, "%s cannot be a table's letter", letter);
    this.letter = letter;
    this.owner = owner;
  }

  private static Owner[] owners() {
    Owner[] owners = new Owner[1 << Byte.SIZE];
    for (Keys table : values()) {
      checkState(owners[table.letter] == null, "two tables have the letter %s", table.letter);
      owners[table.letter] = table.owner;
    }
    Arrays.setAll(owners, letter -> requireNonNullElse(owners[letter], Owner.EACH));
    return owners;
  }

  static Owner ownerOf(byte letter) {
    return OWNERS[Byte.toUnsignedInt(letter)];
  }

  /** Whether the key is one of this table's. */
  public boolean has(ByteString key) {
    return key.byteAt(0) == (byte) letter;
  }

  /** Whether each of its keys begins with a conversation. */
  public boolean isByConversation() {
    return owner == Owner.CONVERSATION;
  }

  public Holds holds() {
    return holds;
  }

  /** Null for a key of the log's own, or of a table that is no longer used. */
  public static @Nullable Keys tableOf(byte[] key) {
    for (Keys table : values()) {
      if (table.letter == Byte.toUnsignedInt(key[0])) {
        return table;
      }
    }
    return null;
  }

  /** A key, or the prefix of many. Parts are strings, longs, writers and bytes. */
  public byte[] of(Object... parts) {
    byte[][] encoded = new byte[parts.length + 1][];
    encoded[0] = new byte[] {(byte) letter};
    for (int i = 0; i < parts.length; i++) {
      encoded[i + 1] = encode(parts[i]);
    }
    return Bytes.concat(encoded);
  }

  /** The first key after all that start with the prefix, which ends in a name or is a letter. */
  public static byte[] end(byte[] prefix) {
    byte[] end = prefix.clone();
    end[end.length - 1]++;
    return end;
  }

  /** The first key after this one. */
  public static byte[] next(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The name that starts at an offset of a key. */
  public static String name(byte[] key, int offset) {
    return new String(key, offset, afterName(key, offset) - 1 - offset, UTF_8);
  }

  /** The offset of what follows the name that starts at this one. */
  static int afterName(byte[] key, int offset) {
    int end = offset;
    while (key[end] != 0) {
      end++;
    }
    return end + 1;
  }

  /** The number that starts at an offset of a key. */
  public static long number(byte[] key, int offset) {
    return ByteBuffer.wrap(key).getLong(offset);
  }

  private static byte[] encode(Object part) {
    return switch (part) {
      case String name -> (name + '\0').getBytes(UTF_8);
      case Long number -> Longs.toByteArray(number);
      case WriterId writer -> Bytes.concat(encode(writer.author()), encode(writer.id()));
      case ByteString bytes -> bytes.toByteArray();
      default -> throw new IllegalArgumentException("not a key part: " + part.getClass());
    };
  }
}
