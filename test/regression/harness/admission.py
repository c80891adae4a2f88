"""Decides when the runner starts another script. Most scripts wait, but some fail unless they get several cores."""

import contextlib
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

CORE_COUNT = len(os.sched_getaffinity(0))
MIN_IDLE_FRACTION, SAMPLE_SECONDS = 0.2, 0.4


def read_idle_ticks() -> tuple[int, int]:
    """Returns the idle and the total ticks of all processors."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


def measure_idle_fraction() -> float:
    first_idle, first_total = read_idle_ticks()
    time.sleep(SAMPLE_SECONDS)
    idle, total = read_idle_ticks()
    return (idle - first_idle) / max(total - first_total, 1)


class Admission:
    """Admits one script for every two cores at once, and further ones only while processors are idle."""

    def __init__(self) -> None:
        self.queue_lock, self.running = threading.Lock(), set[int]()

    @contextlib.contextmanager
    def admit_script(self) -> Iterator[None]:
        with self.queue_lock:
            while len(self.running) >= max(2, CORE_COUNT // 2) and measure_idle_fraction() < MIN_IDLE_FRACTION:
                pass
            self.running.add(threading.get_ident())
        try:
            yield
        finally:
            self.running.remove(threading.get_ident())
