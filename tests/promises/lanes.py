"""Which phases a run has. Each lane is a cluster of its own, and the lanes run side by side."""

from data_phases import DataPhases
from intake_phases import IntakePhases
from restart_phases import RestartPhases
from trust_phases import TrustPhases


class Script(TrustPhases, DataPhases, IntakePhases, RestartPhases):
    """Every phase, by its name."""


QUICK = {
    "outages": [
        "pause_heads",
        "split_with_origin_down",
        "blackout",
        "edges_come_and_go",
        "bad_disks",
        "old_and_short_files",
    ],
    "clocks": [
        "slewed_clocks",
        "frozen_machines",
        "stopped_clocks",
        "racing_clocks",
        "small_mtus",
        "history_after_wipe",
    ],
    "splits": [
        "bad_edge_clocks_in_split",
        "bad_intake_clocks_in_split",
        "slew_after_outage",
        "partial_split",
        "edge_starts_in_split",
    ],
    "segments": ["segments_lost_on_three", "segments_lost_everywhere", "mixed", "bare_majority"],
    "trust": ["revoked_under_load", "revoked_in_split", "misused_edge_keys", "wrong_clocks_on_both_sides"],
    "wipes": ["wiped_in_split", "bare_majority_on_bad_disks", "frozen_and_put_right"],
    "intakes": ["intakes_change_under_load", "intakes_change_in_split", "intakes_shrink_and_grow"],
}
FULL = QUICK | {
    "links": [
        "lossy",
        "regional_loss",
        "stalling_heads",
        "lone_changes",
        "kill_heads",
        "pause_all_intakes",
        "one_way_splits",
        "three_way_split",
        "flapping_split",
        "late_packets",
        "edges_bounce",
        "heads_leave",
    ],
    "wipes": [*QUICK["wipes"], "thin_links"],
    "long": ["long_split", "filling_catch_up", "lose_every_disk"],
}
# It loses the table too, so it comes last, in a lane that leaves the table alone.
LAST = "lose_every_disk"
# This one needs real caches.
LANES = FULL | {"agents": ["agents_restart", "gates_lost", "bare_majority", "filling_catch_up"]}
ALL = [*dict.fromkeys(phase for phases in LANES.values() for phase in phases), "deep_backlog", "control"]
