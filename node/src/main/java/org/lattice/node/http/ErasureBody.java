package org.lattice.node.http;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;

/**
 * How a conversation's erasure stands, for its owners and for operators.
 *
 * @param by an owner, "operator" or "retention". It and the time are absent until it is erased
 * @param domains each one's state, in order
 * @param moreDomains how many a report had no room for. Absent if none
 */
public record ErasureBody(
    String conversation,
    boolean erased,
    @Nullable String by,
    @Nullable Long timeMs,
    Map<String, String> domains,
    @Nullable Integer moreDomains) {
  public static ErasureBody of(String conversation, ErasureReport report) {
    boolean erased = report.hasErasure();
    return new ErasureBody(
        conversation,
        erased,
        erased ? report.getErasure().getBy() : null,
        erased ? report.getErasure().getTimeMs() : null,
        new TreeMap<>(
            Maps.transformValues(report.getDomainsMap(), state -> Ascii.toLowerCase(state.name()))),
        report.getMoreDomains() == 0 ? null : report.getMoreDomains());
  }
}
