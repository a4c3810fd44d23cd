package org.lattice.domain.follow;

import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.schedule.BackgroundWork;

/** What all of a leader's fetchers share, to keep, check and date the history that arrives. */
public record FetchParts(
    WaitingHistory waiting,
    Bundles.Room bundles,
    SignerGate signerGate,
    Timekeeper time,
    BackgroundWork background) {}
