"""Stands in for a tunnel: burns processor time for each byte that crosses a network device.

    tunnel_cost.py DEVICE NANOSECONDS     for one byte sent and one received
"""

import os
import sys
import time
from pathlib import Path

LOOK_EVERY_SECONDS = 0.004


def bytes_through(device: str) -> int:
    counts = Path("/proc/net/dev").read_text().partition(f"{device}:")[2].split()
    return int(counts[0]) + int(counts[8])  # received, and sent


def main() -> None:
    os.nice(-20)  # no byte passes a real tunnel until it has had its time
    seconds_per_byte = float(sys.argv[2]) * 1e-9 / 2
    began = time.process_time()
    while True:
        crossed = bytes_through(sys.argv[1])
        until = began + crossed * seconds_per_byte
        if time.process_time() > until:
            began = time.process_time() - crossed * seconds_per_byte
            time.sleep(LOOK_EVERY_SECONDS)
        while time.process_time() < until:
            pass


if __name__ == "__main__":
    main()
