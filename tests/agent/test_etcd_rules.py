"""Gateways and their members of etcd, in virtual time: never two etcds, and one whenever most are up."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import permutations
from random import Random

import pytest

from relay.agent.etcd.rules import ABSENT_S, LEASE_S, LOST_S, EtcdRules, Situation
from relay.agent.roster.etcd_seats import SEATS
from relay.agent.roster.gossip import FRESH_S
from relay.cluster.joining.messages import EtcdState

TICK_S = 0.5


@dataclass(eq=False)
class Raft:
    stamp: int
    voters: set[str]
    learners: set[str] = field(default_factory=set)


@dataclass
class Gateway:
    rules: EtcdRules
    stamp: int = 0
    disk: Raft | None = None
    is_up: bool = True
    is_running: bool = False
    is_hung: bool = False  # Its member of etcd is.
    heard: dict[str, tuple[float, EtcdState]] = field(default_factory=dict)


class Cluster:
    def __init__(self, names: Sequence[str]) -> None:
        self.now_s, self.cuts = 0.0, set[tuple[str, str]]()
        raft = Raft(1, set(names[:SEATS]))
        self.gateways = {name: Gateway(EtcdRules(name), 1, raft, is_running=True) for name in names}
        self.gateways |= {name: Gateway(EtcdRules(name), 1) for name in names[SEATS:]}
        self.run_for(2)

    def reaches(self, one: str, other: str) -> bool:
        return self.gateways[other].is_up and (one, other) not in self.cuts

    def has_quorum(self, name: str) -> bool:
        raft = self.gateways[name].disk
        if raft is None:
            return False
        members = ((voter, self.gateways[voter]) for voter in raft.voters)
        live = {n for n, g in members if g.is_running and g.disk is raft and not g.is_hung}
        return name in live and 2 * sum(self.reaches(name, each) for each in live) > len(raft.voters)

    @property
    def serving(self) -> dict[str, Raft | None]:
        """The gateways through which a node could commit, and to which etcd."""
        gateways = self.gateways.items()
        return {n: g.disk for n, g in gateways if self.has_quorum(n) and g.rules.is_open(self.now_s)}

    def isolate(self, name: str) -> None:
        self.cuts |= {pair for pair in permutations(self.gateways, 2) if name in pair}

    def kill(self, name: str) -> None:
        before = self.gateways[name]
        self.gateways[name] = Gateway(EtcdRules(name), before.stamp, before.disk, is_up=False)

    def run_for(self, seconds: float, *, may_fork: bool = False) -> None:
        for _ in range(int(seconds / TICK_S)):
            self.now_s += TICK_S
            for name, gateway in self.gateways.items():
                if gateway.is_up:
                    self._gossip(name, gateway)
                    self._step(name, gateway)
                assert may_fork or len(set(self.serving.values())) <= 1, self.serving
                assert not gateway.disk or len(gateway.disk.voters) <= SEATS

    def _gossip(self, name: str, gateway: Gateway) -> None:
        for other_name, other in self.gateways.items():
            if other is not gateway and self.reaches(name, other_name):
                gateway.stamp = other.stamp = max(gateway.stamp, other.stamp)
                gateway.heard[other_name] = self.now_s, other.rules.word(self.now_s)

    def _tend(self, name: str, gateway: Gateway, raft: Raft) -> None:
        if len(members := raft.voters | raft.learners) > SEATS:
            if name in self.serving and (unseated := gateway.rules.to_unseat(sorted(members))):
                raft.voters.discard(unseated)
                raft.learners.discard(unseated)
                self.gateways[unseated].is_running &= not self.reaches(name, unseated)
        elif name in raft.learners and any(map(self.has_quorum, raft.voters)) and not gateway.is_hung:
            raft.voters.add(name)
            raft.learners.remove(name)

    def _join(self, name: str, gateway: Gateway) -> None:
        host = gateway.rules.with_quorum[0]
        if self.reaches(name, host) and (raft := self.serving.get(host)) and raft.voters != {name}:
            raft.voters.discard(name)
            raft.learners.add(name)
            gateway.disk, gateway.is_running = raft, True

    def _step(self, name: str, gateway: Gateway) -> None:
        raft, running = gateway.disk, None
        if raft and gateway.is_running:
            self._tend(name, gateway, raft)
        if raft and gateway.is_running:
            members = tuple(sorted(raft.voters | raft.learners))
            running = EtcdState(raft.stamp, True, members) if self.has_quorum(name) else EtcdState(raft.stamp)
        answering = {n: word for n, (at_s, word) in gateway.heard.items() if self.now_s - at_s < FRESH_S}
        has_disk = raft is not None and raft.stamp == gateway.stamp
        seen = Situation(sorted(self.gateways), answering, gateway.stamp, running, has_disk)
        match gateway.rules.decide(seen, self.now_s):
            case "stop":
                gateway.is_running = gateway.is_hung = False
            case "propose":
                gateway.stamp = gateway.rules.propose(date_s=0)  # No clock tells two stamps apart.
            case "found":
                gateway.disk, gateway.is_running = Raft(gateway.stamp, {name}), True
            case "resume":
                gateway.is_running = True
            case "join":
                self._join(name, gateway)
            case "forget":
                gateway.disk = None


MANY = ["a-1", "a-2", "a-3", "a-4", "b-1", "b-2", "c-1", "d-1", "e-1"]


def test_five_of_many_gateways_vote_each_at_another_site_and_then_keep_their_seats():
    cluster = Cluster(MANY)
    cluster.run_for(20)
    assert sorted(name[0] for name in cluster.serving) == list("abcde")
    voters = cluster.serving

    cluster.run_for(2 * ABSENT_S)

    assert cluster.serving == voters
    assert {name for name, each in cluster.gateways.items() if each.is_running} == voters.keys()


@pytest.mark.parametrize(("lost", "is_founded_afresh"), [(2, False), (4, True)])
def test_other_gateways_take_the_seats_of_those_that_are_lost(lost, is_founded_afresh):
    cluster = Cluster(MANY)
    cluster.run_for(20)
    for name in list(cluster.serving)[:lost]:
        cluster.kill(name)

    cluster.run_for(ABSENT_S + 15)

    (raft,) = set(cluster.serving.values())
    assert len(cluster.serving) == SEATS and (raft.stamp != 1) == is_founded_afresh


@pytest.mark.parametrize("after_s", [LOST_S + half_s / 2 for half_s in range(-6, 8)])
def test_a_gateway_that_is_cut_off_as_etcd_is_given_up_founds_no_second_one(after_s):
    cluster = Cluster("abc")
    cluster.gateways["b"].is_hung = cluster.gateways["c"].is_hung = True
    cluster.run_for(after_s)
    cluster.isolate("a")
    cluster.gateways["b"].is_hung = cluster.gateways["c"].is_hung = False

    cluster.run_for(60)

    assert cluster.serving.keys() == {"b", "c"}


def test_two_gateways_of_three_get_a_quorum_though_one_died_as_a_learner():
    cluster = Cluster("abc")
    cluster.kill("b")
    cluster.gateways["b"].is_up = True
    cluster.run_for(TICK_S)
    assert cluster.gateways["a"].disk.learners == {"b"}
    cluster.kill("b")
    cluster.kill("c")

    cluster.gateways["b"].is_up = True
    cluster.run_for(LOST_S + LEASE_S + 10)

    assert cluster.serving.keys() == {"a", "b"}


@pytest.mark.parametrize(
    ("names", "is_hung"), [("ab", False), ("abc", False), ("abc", True), ("abcde", False)]
)
def test_a_member_that_an_early_disk_made_its_own_quorum_rejoins_the_others(names, is_hung):
    """The others' leader may hang it, with messages for the member that they know at its address."""
    cluster = Cluster(names)
    cluster.kill("a")
    cluster.gateways["a"] = Gateway(EtcdRules("a"), 1, Raft(1, {"a"}), is_running=True, is_hung=is_hung)

    cluster.run_for(2, may_fork=True)
    cluster.run_for(15)

    assert cluster.serving.keys() == set(names)


def test_a_gateway_that_is_behind_neither_votes_nor_founds():
    rules = EtcdRules("a")
    for has_disk in (True, False):
        assert rules.decide(Situation(["a"], {}, 1, None, has_disk, is_level=False), 0) == "stop"
        assert rules.word(0).stamp != 1


@pytest.mark.long
@pytest.mark.parametrize("seed", range(300))
def test_whatever_happens_there_is_one_etcd_at_most_and_a_majority_gets_one(seed):
    chance = Random(seed)
    cluster = Cluster(
        names := "abcde"[: chance.randint(2, 5)] if seed < 200 else MANY[: chance.randint(6, 9)]
    )
    for _ in range(30):
        name, other = chance.sample(names, 2)
        match chance.choice(["kill", "start", "start", "wipe", "hang", "isolate", "cut", "heal", "heal"]):
            case "kill":
                cluster.kill(name)
            case "start":
                cluster.gateways[name].is_up = True
            case "wipe":
                cluster.kill(name)
                cluster.gateways[name].disk, cluster.gateways[name].is_up = None, True
            case "hang":
                cluster.gateways[name].is_hung ^= True
            case "isolate":
                cluster.isolate(name)
            case "cut":
                cluster.cuts.add((name, other))
            case "heal":
                cluster.cuts = {cut for cut in cluster.cuts if not {name, other} & set(cut)}
        cluster.run_for(chance.choice([0.5, 2, 8, 16, 25]))

    majority = set(chance.sample(names, len(names) // 2 + 1))
    cluster.cuts = {pair for pair in permutations(names, 2) if len(majority & set(pair)) == 1}
    for name in majority:
        cluster.gateways[name].is_up, cluster.gateways[name].is_hung = True, False
    cluster.run_for(150)
    assert cluster.serving.keys() == majority
