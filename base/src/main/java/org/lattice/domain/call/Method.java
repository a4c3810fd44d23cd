package org.lattice.domain.call;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import org.lattice.domain.proto.CallProto.Kind;

/** A kind of question that one node can ask another, with the types of its two messages. */
public record Method<Q extends MessageLite, A extends MessageLite>(
    Kind kind, Parser<Q> question, Parser<A> answer) {}
