"""A data folder, a backup or an export of 0.6.0 loses something. `old_data` has the story.

Tags: long
"""

from old_data import story
from rig import main

main(lambda rig: story(rig, "0.6.0"))
