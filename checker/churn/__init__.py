"""Records what the load tool never does: refusals, removals of live editors, ended tokens."""
