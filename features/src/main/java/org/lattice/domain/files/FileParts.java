package org.lattice.domain.files;

import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.schedule.ScopedLoop;

/** What one copy's work on files runs on. */
public record FileParts(
    ScopedLoop loop,
    Ledger ledger,
    Leadership leadership,
    PendingCalls calls,
    Gathering gathering) {}
