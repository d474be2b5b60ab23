"""A seeded sequence of faults, over continuous churn and stalls."""

import asyncio
import signal
import sys
from collections.abc import Awaitable, Callable

from .history import get_time
from .nat_faults import NATFaultInjector

CHURN_ONLY_DURATION_S = 12
Injection = Callable[[NATFaultInjector], Awaitable[None]]
# These come last, because every earlier report of a fork is then a violation.
FORK_INJECTIONS: dict[str, Injection] = {
    "fork-images": lambda injector: injector.restore_out_of_range(is_image=True),
    "fork-recovery": lambda injector: injector.recover_minority(),
}
DEFAULT_INJECTIONS: dict[str, Injection] = {
    "churn": lambda _: asyncio.sleep(CHURN_ONLY_DURATION_S),
    "partition": lambda injector: injector.split_mesh(injector.partition_duration_s),
    "one-way": lambda injector: injector.split_mesh(injector.partition_duration_s / 2, "one-way-partition"),
    "pause": lambda injector: injector.pause_nodes(),
    "kill-leader": lambda injector: injector.kill_leader(),
    "kill-holders": lambda injector: injector.kill_holders(),
    "disks": lambda injector: injector.replace_disks(),
    "kill-all": lambda injector: injector.restart_together(1, signal.SIGKILL),
    "files-in-range": lambda injector: injector.restore_in_range(is_image=False),
    "images-in-range": lambda injector: injector.restore_in_range(is_image=True),
    "files-out-of-range": lambda injector: injector.restore_out_of_range(is_image=False),
    "clones": lambda injector: injector.start_clones(),
    "batches": lambda injector: injector.split_in_batches(),
    "evening": lambda injector: injector.switch_off_overnight(),
    "pause-workers": lambda injector: injector.pause_workers(),
    "damage-outputs": lambda injector: injector.damage_outputs(),
    "lose-outputs": lambda injector: injector.lose_outputs(),
    "leave": lambda injector: injector.leave_mesh(),
    "resize": lambda injector: injector.resize_field(),
    "site-cut": lambda injector: injector.split_by_site(0.4),
    "half": lambda injector: injector.split_by_site(0.5),
    "fading": lambda injector: injector.fade_links(0.3),
    **FORK_INJECTIONS,
}
OTHER_INJECTIONS: dict[str, Injection] = {
    "send-only": lambda injector: injector.split_mesh(injector.partition_duration_s, "send-only-partition"),
    "fading-narrow": lambda injector: injector.fade_links(0.45),
    "site-loss": lambda injector: injector.destroy_site(),
    "sleep": lambda injector: injector.suspend_nodes(),
    "new-addresses": lambda injector: injector.rotate_addresses(),
    "power-cuts": lambda injector: injector.repeat_power_cuts(),
    "revoke": lambda injector: injector.revoke_nodes(),
    "bridge": lambda injector: injector.split_with_bridge(),
    "stable-outage": lambda injector: injector.stop_largest_holders(),
    "flap": lambda injector: injector.flap_partitions(),
    "kill-majority": lambda injector: injector.restart_together(0.6, signal.SIGKILL),
    "shutdown-all": lambda injector: injector.restart_together(1, signal.SIGTERM),
    "turnover": lambda injector: injector.cycle_in_batches(injector.choose_nodes(0.5), "empty-disk"),
    "old-disks": lambda injector: injector.restore_old_disks(),
    "hot-ids": lambda injector: injector.race_large_outputs(),
    "full-disks": lambda injector: injector.fill_disks(),
}
NAT_INJECTIONS: dict[str, Injection] = {
    "kill-relay": lambda injector: injector.kill_relay(),
    "pause-relay": lambda injector: injector.pause_relay(),
    "kill-gateways": lambda injector: injector.kill_gateways(),
    "restart-relays": lambda injector: injector.restart_relays(),
    "new-public-address": lambda injector: injector.change_public_hosts(0),
    "new-public-addresses": lambda injector: injector.change_public_hosts(1),
    "block-udp": lambda injector: injector.block_udp(),
    "camp-cut": lambda injector: injector.disconnect_camp(),
    "roaming": lambda injector: injector.swap_camps(),
}
# The others name nodes by their mesh addresses, which a NAT hides.
NAT_FAULTS = (*NAT_INJECTIONS, "churn", "pause", "kill-leader", "disks", "kill-all", "clones", "lose-outputs", "hot-ids")
DEFAULT_FAULTS, OTHER_FAULTS = tuple(DEFAULT_INJECTIONS), tuple(OTHER_INJECTIONS)


async def run_faults(injector: NATFaultInjector, names: list[str], duration_s: float, max_duration_s: float) -> None:
    """After a join storm, inject each named fault once in a seeded order, and repeat until duration_s has passed."""
    injections = DEFAULT_INJECTIONS | OTHER_INJECTIONS | NAT_INJECTIONS
    start = get_time()
    await injector.join_remaining_nodes()
    await injector.create_backups()
    background_tasks = [asyncio.create_task(run) for run in (injector.run_churn(), *map(injector.run_stalls, injector.mesh.nodes))]
    background_tasks += [asyncio.create_task(injector.run_attached_churn(node)) for node in injector.mesh.attached_nodes]
    schedule = sorted(injector.generator.sample(names, len(names)), key=lambda name: name in FORK_INJECTIONS)
    index = 0
    while index < len(schedule) or get_time() < start + duration_s:
        if get_time() > start + max_duration_s:
            if index < len(schedule):
                injector.mesh.report_health("faults", f"not injected within {max_duration_s:.0f} s: {schedule[index:]}")
            break
        name = schedule[index % len(schedule)]
        print(f"{get_time() - start:6.1f} s  {name}, at {get_time():.3f}", file=sys.stderr)
        await injections[name](injector)
        await asyncio.sleep(1.5)
        index += 1
    for task in background_tasks:
        if task.done():
            task.result()
        task.cancel()
    await asyncio.gather(*injector.churn_tasks, *injector.attached_cycles)
