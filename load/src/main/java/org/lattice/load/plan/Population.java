package org.lattice.load.plan;

import com.google.common.primitives.ImmutableIntArray;
import java.util.List;

/** Who takes part in a run. {@code accounts} has each domain's number of them. */
record Population(
    ImmutableIntArray accounts, List<ConversationPlan> conversations, List<ClientPlan> clients) {}
