"""Draws a report's p99, second by second, as SVG: timeline.py REPORT.json > plot.svg"""

import html
import json
import math
import sys
from pathlib import Path

WIDTH, HEIGHT, LEFT, TOP, BOTTOM = 960, 340, 56, 12, 130
LEAST_MS, MOST_MS = 50, 30_000


def height_of(millis: float) -> float:
    share = math.log(min(max(millis, LEAST_MS), MOST_MS) / LEAST_MS) / math.log(MOST_MS / LEAST_MS)
    return HEIGHT - BOTTOM - share * (HEIGHT - BOTTOM - TOP)


def main() -> None:
    seconds = json.loads(Path(sys.argv[1]).read_text())["timeline"]
    step = (WIDTH - LEFT - 10) / len(seconds)
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}"')
    print(' font-family="sans-serif" font-size="11">')
    print('<rect width="100%" height="100%" fill="white"/>')
    for millis, label in [(100, "100 ms"), (150, "150 ms"), (1000, "1 s"), (10_000, "10 s")]:
        y = height_of(millis)
        print(f'<path d="M{LEFT} {y:.0f}H{WIDTH - 10}" stroke="#ddd"/>')
        print(f'<text x="{LEFT - 6}" y="{y + 4:.0f}" text-anchor="end">{label}</text>')
    points = []
    phase = None
    for i, second in enumerate(seconds):
        x = LEFT + i * step
        points.append(f"{x:.0f},{height_of(second['delivered']['p99_ms']):.0f}")
        if second["phase"] != phase:
            phase = second["phase"]
            y = HEIGHT - BOTTOM
            print(f'<path d="M{x:.0f} {TOP}V{y}" stroke="#ddd"/>')
            place = f"translate({x:.0f} {y + 6}) rotate(90)"
            print(f'<text transform="{place}">{html.escape(phase)}</text>')
    print(f'<polyline points="{" ".join(points)}" fill="none" stroke="#3b4bd8"/></svg>')


if __name__ == "__main__":
    main()
