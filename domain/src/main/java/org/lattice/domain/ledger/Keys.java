package org.lattice.domain.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.lattice.document.WriterId;

/**
 * Every table of the store. A key is the table's letter, then its parts: names end in a zero byte
 * and numbers are big-endian, so that keys sort as their parts do. Old stores may hold unused rows
 * under 'n'.
 */
public enum Keys {
  /** Name: the log index that created the account. */
  CREATED('A'),
  /** No parts: when the domain last started from an empty store or a backup, in milliseconds. */
  BEGAN('B'),
  /** Log index, conversation, address whose standing there may need stating: nothing. */
  REVIEW('V'),
  /** As {@link #REVIEW}, for what nobody is waiting to see. */
  LATE_REVIEW('W'),
  /** A number, an address or "" for all: the {@link #INBOX} key to go on from in reviewing it. */
  SWEEP('T'),
  /** No parts: nothing. The invitations from release 0.1.0 have been given their sweep. */
  SWEPT('U'),
  /** No parts: nothing. This store has no long hosted document in an outdated format. */
  REBUILT('D'),
  /** Name: AccountRow. */
  ACCOUNT('a'),
  /** Conversation, last version: a Segment. */
  BLOCK('b'),
  /** Log index, hosted conversation: nothing. Each conversation stands at its last change. */
  CHANGE('c'),
  /** Conversation: this node's checked document, at some version of the stored history. */
  DOCUMENT('d'),
  /**
   * No parts: a Position whose epoch, plus the log's era, is this domain's epoch. It began after
   * that index.
   */
  EPOCH('e'),
  /** Host: the Position up to which we hold its changes. */
  CURSOR('f'),
  /** Conversation: a filter of its text, left by a search on this node. */
  TRIGRAMS('g'),
  /** Conversation: ConversationRow. */
  CONVERSATION('h'),
  /** Address, conversation that they were once added to: the log index that last did so. */
  INBOX('i'),
  /** Conversation, version counted down, history hash: this node's checked document then. */
  CHECKPOINT('j'),
  /** Author, conversation, writer, number: KeptRow. */
  KEPT('k'),
  /** Conversation, author, writer: the link of the last delta before those in the outbox. */
  LINK('l'),
  /** Address, conversation: the version that they have read, and what tells it from another. */
  READ('m'),
  /** Conversation, author, writer, number: a delta. */
  OUTBOX('o'),
  /** Domain that shares a conversation with us: nothing. */
  PEER('p'),
  /** Conversation, another that once named it as its parent: nothing. */
  REPLY('q'),
  /** Conversation, author, writer: Refusal. */
  REFUSAL('r'),
  /** Conversation, author, writer, number: the link of the first such delta to be refused. */
  REFUSED_LINK('F'),
  /** Conversation, author, writer: the Denial of an HTTP write. */
  DENIAL('N'),
  /** Conversation, address, time: a LastRole that a restore has yet to act on. */
  LAST_ROLE('P'),
  /** Conversation, address: the time of the latest LastRole that this restore has acted on. */
  SETTLED_ROLE('I'),
  /** No parts, while restored nodes log their withdrawals; and each node: how many it has left. */
  WITHDRAWING('O'),
  /** Signer id: signer info. */
  SIGNER('s'),
  /** Name, SHA-256 of the token: TokenRow. */
  TOKEN('t'),
  /** As {@link #TOKEN}, for one whose row has been deleted: nothing. */
  ENDED_TOKEN('E'),
  /** Host, signer id: the host's Vouching for that key's root. */
  VOUCHING('v'),
  /** Conversation, domain, id of a signer of that domain whose Vouching it relies on: nothing. */
  VOUCHED('w'),
  /** No parts: this node's {@link KeyClock}, in milliseconds. */
  KEY_CLOCK('z'),
  /** No parts, while key time lags: since which key time, and the last shown time believed. */
  LAG('G'),
  /** Host: the Vouching with the corrections of its clock. Our own is not signed. */
  CORRECTIONS('K'),
  /** No parts: the secret of {@link Hallmarks}. "upgraded": nothing, if the domain is older. */
  HALLMARK('H'),
  /** No parts: the epochs of the backups that this store descends from, oldest first. */
  LINEAGE('C'),
  /** Followed conversation: a SignedHead that stands in for the one stored with that version. */
  RENEWED_HEAD('J'),
  /** Host: the id of the last of its keys for which its conversations' heads were renewed. */
  RENEWED_FOR('Q'),
  /** No parts: RecencyRow. */
  RECENCY('Z'),
  /** No parts, if the domain was ever restored: nothing. If only overridden: the log index then. */
  RESTORED('R'),
  /** Conversation that was stopped, and may lack history behind its host's cursor: nothing. */
  LACKING('L'),
  /** Hosted conversation of which this node's history is not the leader's: nothing. */
  DIVERGED('S'),
  /**
   * No parts, from a restore until nothing is left to borrow; and a host and a domain that has
   * given all that it holds of that host's: nothing.
   */
  BORROWING('Y'),
  /** Host: its Audience. */
  AUDIENCE('X'),
  /** Hosted conversation that a recovery is cutting: the Command that continues it. */
  SEAM('u'),
  /** Stopped conversation: nothing. */
  STOPPED('x'),
  /** No parts, while recovering from a backup; and each peer that has since reported: nothing. */
  RECOVERY('y');

  public static final byte[] NOTHING = {};

  private final char letter;

  Keys(char letter) {
    this.letter = letter;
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
    int end = offset;
    while (key[end] != 0) {
      end++;
    }
    return new String(key, offset, end - offset, UTF_8);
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
