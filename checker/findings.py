"""The promises by name, and a tally of how often each was tested and broken."""

from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum, auto

MAX_EXAMPLES = 5


class Promise(StrEnum):
    """checker/README.md defines each."""

    SAVED_STAYS = auto()
    ONE_ORDER = auto()
    SAME_CONTENT = auto()
    AT_MOST_ONCE = auto()
    NO_GAP = auto()
    TRUE_LEAP = auto()
    NEVER_BACK = auto()
    NO_FALSE_ACK = auto()
    CATCHES_UP = auto()
    HELD_SURVIVES = auto()
    REFUSAL_FINAL = auto()
    ANSWERED = auto()
    SAME_ANSWER = auto()
    AUTHENTIC = auto()
    DELTA_UNCHANGED = auto()
    CANONICAL = auto()
    VALID_HISTORY = auto()
    REBASE = auto()
    ACCESS = auto()
    TOKENS_END = auto()
    PASSWORD_CHANGES = auto()
    TRUE_NOTICES = auto()
    TRUE_STATE = auto()
    TRUE_INBOX = auto()
    TRUE_SEARCH = auto()
    TRUE_MOVES = auto()
    IN_TIME = auto()


@dataclass
class Findings:
    tested: Counter[Promise] = field(default_factory=Counter)
    broken: Counter[Promise] = field(default_factory=Counter)
    examples: dict[Promise, list[str]] = field(default_factory=dict)
    totals: Counter[str] = field(default_factory=Counter)
    longest_waits_s: dict[tuple[int, str], float] = field(default_factory=dict)  # By phase.

    def expect(self, promise: Promise, held: bool, where: object, problem: str) -> bool:
        """Counts one test. `where` becomes text only on a failure, and must hold no user's text."""
        self.tested[promise] += 1
        if not held:
            self.broken[promise] += 1
            examples = self.examples.setdefault(promise, [])
            if len(examples) < MAX_EXAMPLES:
                examples.append(f"{where}: {problem}")
        return held

    def note_wait(self, phase: int, name: str, wait_s: float) -> None:
        self.longest_waits_s[phase, name] = max(wait_s, self.longest_waits_s.get((phase, name), 0))

    def add(self, other: "Findings") -> None:
        self.tested.update(other.tested)
        self.broken.update(other.broken)
        self.totals.update(other.totals)
        for (phase, name), wait_s in other.longest_waits_s.items():
            self.note_wait(phase, name, wait_s)
        for promise, examples in other.examples.items():
            self.examples[promise] = (self.examples.get(promise, []) + examples)[:MAX_EXAMPLES]

    def report(self) -> str:
        lines = [", ".join(f"{count:,} {name}" for name, count in sorted(self.totals.items()))]
        for promise in Promise:
            tested, broken = self.tested[promise], self.broken[promise]
            verdict = f"BROKEN {broken:,} times" if broken else "held" if tested else "not tested"
            lines.append(f"{promise:<18}{tested:>12,} checks  {verdict}")
            lines += [f"    {example}" for example in self.examples.get(promise, [])]
        for (_, name), wait_s in sorted(self.longest_waits_s.items()):
            lines.append(f"longest wait {wait_s:7.2f} s in {name}")
        lines.append("FAILED" if self.broken else "PASSED")
        return "\n".join(lines)
