"""The random choices behind a query, as a tree that can be pruned and replayed.

Choice 0 is always the simplest, and a tape that has run out gives 0. So an empty tape makes the simplest
query, and any pruned tape still makes a valid one.
"""

import copy


class Tape:
    def __init__(self, rng=None):
        self.rng = rng
        self.choices = []
        self.children = {}
        self.rewind()

    def rewind(self):
        self._position, self._taken = 0, {}
        for children in self.children.values():
            for child in children:
                child.rewind()

    def pick(self, options, weights=None):
        if self._position == len(self.choices):
            self.choices.append(self.rng.choices(range(len(options)), weights)[0] if self.rng else 0)
        self._position += 1
        return options[self.choices[self._position - 1] % len(options)]

    def chance(self, probability):
        return self.pick([False, True], [1 - probability, probability])

    def child(self, kind):
        """The tape of the next part of this kind, whose choices do not disturb its siblings'."""
        children, number = self.children.setdefault(kind, []), self._taken.get(kind, 0)
        if number == len(children):
            children.append(Tape(self.rng))
        self._taken[kind] = number + 1
        return children[number]

    def frozen(self):
        """A copy that draws nothing new."""
        tape = Tape()
        tape.choices = list(self.choices)
        tape.children = {kind: [child.frozen() for child in each] for kind, each in self.children.items()}
        return tape

    def simpler(self, kind):
        """Tapes that are one step simpler than this frozen one, the largest steps first."""
        yield from self._descendants(kind)
        for position, choice in enumerate(self.choices):
            if choice:
                tape = copy.copy(self)
                tape.choices = [*self.choices[:position], 0, *self.choices[position + 1 :]]
                yield tape
        for child_kind, children in self.children.items():
            for number, child in enumerate(children):
                for simpler in (Tape(), *child.simpler(child_kind)):
                    tape = copy.copy(self)
                    tape.children = self.children | {child_kind: [*children[:number], simpler, *children[number + 1 :]]}
                    yield tape

    def _descendants(self, kind):
        for child_kind, children in self.children.items():
            for child in children:
                if child_kind == kind:
                    yield child
                yield from child._descendants(kind)
