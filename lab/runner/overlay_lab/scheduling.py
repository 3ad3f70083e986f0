"""This machine's overlay-scheduling-monitor, whose samples give P7 its room for scheduling."""

from .environment import Environment


class SchedulingMonitor:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._path = environment.output_directory / "scheduling.txt"

    async def start(self) -> None:
        environment = self._environment
        self._process = environment.supervisor.start_lab_tool("scheduling", [
            environment.get_program("overlay-scheduling-monitor"), "--output", self._path,
            f"--clock-offset-ns={environment.clock_offset_ns}"], None)
        await self._process.wait_until_ready()

    async def stop(self) -> None:
        """Adds the samples to the history."""
        environment = self._environment
        await self._process.stop()
        environment.add_record(
            "scheduling_delay", environment.get_time_ns(),
            hosts=environment.select_local(environment.fleet.hosts),
            samples=[list(map(int, line.split())) for line in self._path.read_text().splitlines()])
