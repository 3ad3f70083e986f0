"""Steps that order other steps."""

from dataclasses import dataclass

from ..errors import LabError
from ..schema import Count, Stage
from ..toml_reader import InvalidValue
from .rollout import SetStage
from .step import AnyStep, Context, Step, Validation, register_action, run_sequence


@register_action("wait")
@dataclass(kw_only=True)
class Wait(Step):
    """Only waits, for `after_s` or `on`."""

    async def run(self, context: Context) -> None:
        await context.synchronize()


@register_action("end")
@dataclass(kw_only=True)
class End(Step):
    fault: str

    def validate(self, validation: Validation) -> None:
        if self.fault not in validation.fault_names:
            raise InvalidValue(("fault",), f"no earlier fault is named '{self.fault}'")

    async def run(self, context: Context) -> None:
        if self.fault not in context.open_faults:
            raise LabError(f"the fault '{self.fault}' is not in force")
        await context.open_faults.pop(self.fault)()


@register_action("sequence")
@dataclass(kw_only=True)
class Sequence(Step):
    steps: list[AnyStep]

    def validate(self, validation: Validation) -> None:
        if not self.steps:
            raise InvalidValue(("steps",), "expected at least one step")
        validation.check_steps(self.steps, "steps")

    async def run(self, context: Context) -> None:
        await run_sequence(self.steps, context)


@register_action("random")
@dataclass(kw_only=True)
class RandomSequence(Sequence):
    """Runs `count` steps that the seed draws from `steps`."""

    count: Count

    async def run(self, context: Context) -> None:
        await run_sequence(context.random.choices(self.steps, k=self.count), context)


@register_action("each_stage")
@dataclass(kw_only=True)
class EachStage(Sequence):
    """For each of `stages`: runs `steps`, then commands that stage while background steps last."""

    stages: list[Stage]

    async def run(self, context: Context) -> None:
        for stage in self.stages:
            await run_sequence([*self.steps, SetStage(action="stage", stage=stage)], context)
