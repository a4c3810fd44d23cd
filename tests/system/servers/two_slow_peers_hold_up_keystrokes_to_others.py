"""While two peers catch up over thin links, keystrokes to a third wait, on a link with room.

Gamma's and delta's links carry 256 kbit/s each. Both report a queue, so the host takes it for one
on its own link, and lowers the pace that all its peers share. With --control their links are wide.
"""

import rig
from one_slow_peer_holds_up_keystrokes_to_others import story

rig.main(lambda r: story(r, ("gamma", "delta")))
