"""Shows how much of an open-loop latency is the queue of a Python client that has one lookup in flight.

Run it beside `snapknn bench`, whose user IDs start at 0. For each rate, it prints the duration of the
calls, and the latency from the time at which each lookup was due.
"""

import argparse
import time

import numpy as np

import snapknn


def measure_lookups(client: snapknn.Client, user_count: int, rate: float, seconds: float) -> None:
    generator = np.random.default_rng()
    count = int(rate * seconds)
    user_ids = (float(user_count + 1) ** generator.random(count)).astype(np.int64) - 1  # This is Zipf(1).
    due_times = time.perf_counter() + generator.exponential(1 / rate, count).cumsum()
    start_times, end_times = np.empty(count), np.empty(count)
    start_cpu_seconds = time.process_time()
    for index in range(count):
        if (delay := due_times[index] - time.perf_counter()) > 0:
            time.sleep(delay)
        start_times[index] = time.perf_counter()
        client.get_neighbors(user_ids[index], with_scores=True, require_newest=True)
        end_times[index] = time.perf_counter()
    cpu_ms = 1000 * (time.process_time() - start_cpu_seconds) / count
    busy_share = (end_times - start_times).sum() / (end_times[-1] - start_times[0])
    print(f"{rate:.0f} lookups/s: {busy_share:.0%} of the time in calls, {cpu_ms:.2f} ms of CPU time each")
    for label, seconds_array in ("call", end_times - start_times), ("from due time", end_times - due_times):
        median, p99, maximum = 1000 * np.quantile(seconds_array, [0.5, 0.99, 1])
        print(f"  {label}: median {median:.2f} ms, p99 {p99:.2f} ms, maximum {maximum:.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", required=True)
    parser.add_argument("--users", type=int, required=True)
    parser.add_argument("--rates", type=float, nargs="+", default=[500, 1000, 2000])
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    with snapknn.Client(arguments.endpoint) as client:
        for rate in arguments.rates:
            measure_lookups(client, arguments.users, rate, arguments.seconds)


if __name__ == "__main__":
    main()
