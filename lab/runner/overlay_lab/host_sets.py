"""Host sets, such as "rack0,h8-h11,!h9", "0%-10%" or "h4-h7,random:2"."""

import random
import re
from collections.abc import Mapping


class Selector:
    """Comma-separated terms. `!TERM` removes hosts, and a last `random:N` draws N of the set.

    A set that starts with one of those two starts from all hosts. `groups` has the keys "all",
    "controllers" and "etcd", and one for each rack. Invalid text raises ValueError.
    """

    def __init__(self, text: str, groups: Mapping[str, list[str]]) -> None:
        self._groups = groups
        terms = [term.strip() for term in text.lower().split(",")]
        self.sample_size: int | None = None
        if match := re.fullmatch(r"random:(\d+)", terms[-1]):
            self.sample_size = int(match[1])
            terms.pop()
        names = dict.fromkeys(groups["all"] if not terms or terms[0].startswith("!") else [])
        for term in terms:
            if term.startswith("!"):
                for name in self._expand_term(term[1:].strip()):
                    names.pop(name, None)
            else:
                names.update(dict.fromkeys(self._expand_term(term)))
        self.candidates = list(names)
        if not names or self.sample_size == 0:
            raise ValueError(f"'{text}' selects nothing")
        if (self.sample_size or 0) > len(names):
            raise ValueError(f"'{text}' draws {self.sample_size} of only {len(names)}")

    def resolve_names(self, generator: random.Random) -> list[str]:
        if self.sample_size is None:
            return self.candidates
        return generator.sample(self.candidates, self.sample_size)

    def _expand_term(self, term: str) -> list[str]:
        hosts = self._groups["all"]
        if term in self._groups:
            return self._groups[term]
        if term in self._groups["controllers"] or term in self._groups["etcd"]:
            return [term]
        if match := re.fullmatch(r"h(\d+)(?:-h?(\d+))?", term):
            first, last = int(match[1]), int(match[2] or match[1])
            if not first <= last < len(hosts):
                raise ValueError(f"'{term}' is not an ascending range within h0-{hosts[-1]}")
            return hosts[first:last + 1]
        if match := re.fullmatch(r"(?:(\d+)%-)?(\d+)%", term):
            first, last = int(match[1] or 0), int(match[2])
            if not first < last <= 100:
                raise ValueError(f"'{term}' is not an ascending range within 0%-100%")
            return hosts[-(-len(hosts) * first // 100):-(-len(hosts) * last // 100)]
        raise ValueError(f"unknown term '{term}'; expected all, hN, hN-hM, N%, N%-M%, "
                         "controllers, etcd, random:N, or an existing rackN, controllerN or etcdN")
