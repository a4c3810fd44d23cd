package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * One change to a conversation. Constructors throw {@link IllegalArgumentException} for what no
 * delta may hold, so every instance can be encoded.
 */
public sealed interface Op {
  /** Changes a message's items, from left to right. */
  record Edit(long message, List<Step> steps) implements Op {
    public Edit {
      Valid.integer("a message id", message, 1);
      steps = List.copyOf(steps);
      checkArgument(!steps.isEmpty(), "an edit must have a step");
    }
  }

  /** Adds an empty message after its siblings. The parent is 0 at the top level. */
  record AddMessage(long id, long parent) implements Op {
    public AddMessage {
      Valid.integer("a message id", id, 1);
      Valid.integer("a parent id", parent, 0);
    }
  }

  /** Flags a message as deleted. An {@link Edit} deletes the items that the writer saw. */
  record DeleteMessage(long id) implements Op {
    public DeleteMessage {
      Valid.integer("a message id", id, 1);
    }
  }

  /** Adds a participant or changes their role. */
  record SetParticipant(String address, Role role) implements Op {
    public SetParticipant {
      Valid.participant(address);
      checkArgument(role != Role.OWNER || !Group.is(address), "a group cannot be an owner");
    }
  }

  /** Removes a participant, if present. */
  record RemoveParticipant(String address) implements Op {
    public RemoveParticipant {
      Valid.participant(address);
    }
  }

  /** States whether anyone is behind a participant's address. Only a server may. */
  record SetStanding(String address, Standing standing) implements Op {
    public SetStanding {
      Valid.participant(address);
    }
  }

  /** Sets an attribute of the conversation. An empty value removes it. */
  record SetAttribute(String key, String value) implements Op {
    public SetAttribute {
      Valid.attribute(key, value);
    }
  }
}
