# Bugs

Each file has one bug's finder, cause, fix, test and cost. Some arose from another fix. The open ones are in the [known issues](../../docs/known-issues.md).

## Bugs that the last checks of 0.4.0 found

| File | Subject |
|---|---|
| [apply-drops-dump-notification](apply-drops-dump-notification.md) | An undelivered dump notification is dropped after an `apply` and a restart of the API servers |
| [damaged-value-spreads-from-leader](damaged-value-spreads-from-leader.md) | A damaged value spreads from etcd's leader to the members that rejoin (open) |
| [drained-archiver-raises-rack-down](drained-archiver-raises-rack-down.md) | After a failover, a drained archiver's server that is off raises `rack_down` (open) |
| [etcd-revision-bit-flip](etcd-revision-bit-flip.md) | One inverted bit in a key's revision loses confirmed commands |
| [exclusion-drops-triggers](exclusion-drops-triggers.md) | Excluding the first module drops the records of the last accepted triggers |
| [explain-gives-false-causes](explain-gives-false-causes.md) | `explain` blames a later reboot, or the network for a frozen storage process |
| [failover-hides-unreachable-archive-copy](failover-hides-unreachable-archive-copy.md) | After a failover, health omits an unreachable archive copy that has no alarm (open) |
| [frequent-gaps-stall-live-followers](frequent-gaps-stall-live-followers.md) | With packet loss, a storage stall delays a live follower and then every API server |
| [late-restore-drops-settings](late-restore-drops-settings.md) | A restore on a new installation silently drops the configuration, exclusions and mutes |
| [partial-view-fences-saving-writers](partial-view-fences-saving-writers.md) | A controller with a partial view fences writers that are saving |
| [recovery-changes-final-epochs](recovery-changes-final-epochs.md) | A recovery changes the epochs of final data that is not archived |
| [recovery-omits-trigger-streams](recovery-omits-trigger-streams.md) | A recovery loses the trigger streams that the present configuration lacks |
| [restore-keeps-older-tag](restore-keeps-older-tag.md) | A restore keeps a run's older tag |
| [webhook-calls-lossy-dump-complete](webhook-calls-lossy-dump-complete.md) | A webhook is told that an incomplete dump is complete |
| [nodesets-gain-room-too-late](nodesets-gain-room-too-late.md) | A starved controller added borrowed disks to its nodesets too late |
| [agent-alert-bit-flip](agent-alert-bit-flip.md) | One inverted bit in `alerts.json` started a dump of 18 days, or kept a server down |
| [archive-file-changed-while-down](archive-file-changed-while-down.md) | An archive file that changed while its archiver was down counted as a copy |
| [busy-refusals-are-not-counted](busy-refusals-are-not-counted.md) | Most `busy` refusals were missing from the dead time |
| [download-accepts-failed-sync](download-accepts-failed-sync.md) | A repeated download confirmed bytes whose sync had failed |
| [drops-in-a-stall-get-no-gap](drops-in-a-stall-get-no-gap.md) | Frames that the kernel dropped during a stall of the UDP receiver got no gap |
| [etcd-bit-flip-crashes-control-plane](etcd-bit-flip-crashes-control-plane.md) | One undecodable etcd value crashed every controller and API server |
| [etcd-bit-flip-trims-saved-data](etcd-bit-flip-trims-saved-data.md) | One inverted bit in etcd's database deleted both copies of saved data |
| [failed-archiver-counts-as-holder](failed-archiver-counts-as-holder.md) | A failed archiver counted as a holder for five minutes |
| [failed-directory-sync-leaves-files](failed-directory-sync-leaves-files.md) | Commands failed on a directory's sync, but left their files |
| [failover-headroom-lost-with-controller](failover-headroom-lost-with-controller.md) | A failover's event overstates the headroom if the controller fails too |
| [passing-disk-error-discards-etcd-logs](passing-disk-error-discards-etcd-logs.md) | A passing disk error discarded etcd's only current logs |
| [raised-replica-count-is-healthy](raised-replica-count-is-healthy.md) | Health stayed `healthy` after `replica_count` rose |
| [read-error-condemns-stored-ticks](read-error-condemns-stored-ticks.md) | A shortage of descriptors marked intact ticks as damaged |
| [recorders-share-one-rack](recorders-share-one-rack.md) | The loss of one rack destroyed accepted trigger decisions |
| [refill-never-starts](refill-never-starts.md) | A disk that had lost data was not always refilled |
| [refill-skips-duplicated-ticks](refill-skips-duplicated-ticks.md) | The refill skipped ticks that two writers had saved |
| [returned-server-never-finds-etcd](returned-server-never-finds-etcd.md) | A server that missed the replacement of all members never found etcd |
| [silent-archiver-hides-missing-copies](silent-archiver-hides-missing-copies.md) | One silent archiver hid every missing archive copy |
| [stalled-producer-hides-trigger-records](stalled-producer-hides-trigger-records.md) | Triggers that were accepted while a front-end's producer hung got no record |
| [store-recover-accepts-a-revoked-token](store-recover-accepts-a-revoked-token.md) | `store recover` accepted a token whose revocation its API server had missed |

## Bugs of 0.3.1

Most are in the decisions above, one file for each cause.

| File | Subject |
|---|---|
| [audit-blames-interrupted-append](audit-blames-interrupted-append.md) | The audit called ticks `hidden` that had died with their writer |
| [repair-starves-behind-backlog](repair-starves-behind-backlog.md) | A saturated controller repaired no copies |
| [queries-outlive-their-term](queries-outlive-their-term.md) | Queries waited for the work queue of an ended term |
| [overload-persists-near-saturation](overload-persists-near-saturation.md) | Open: an overload persists on shared cores that are nearly full |
| [released-ticks-return](released-ticks-return.md) | Open: released ticks that return with a disk are briefly called lost, or listed again |
| [false-warnings-in-a-healthy-cluster](false-warnings-in-a-healthy-cluster.md) | A replaced standby, and one stall of a storage node, each raised a warning |
| [link-tests-share-a-disk](link-tests-share-a-disk.md) | Three tests of slow links saturated the disk together |
| [shrunken-nodesets](shrunken-nodesets.md) | Racks that returned after the control plane had failed were in no nodeset |
| [stale-writes-after-a-disk-stall](stale-writes-after-a-disk-stall.md) | The lab's test of stale owners counted every writer's rejections |
| [first-reply-after-an-outage-is-discarded](first-reply-after-an-outage-is-discarded.md) | Ticks in a front-end's first reply after an outage were recorded as lost |
| [outdated-shortage-after-an-etcd-outage](outdated-shortage-after-an-etcd-outage.md) | Status said that data was lost when etcd returned |
| [slow-disk-alarm-before-a-fault](slow-disk-alarm-before-a-fault.md) | A console test counted a true alarm about the machine's disk |
| [open-after-0.4.0](open-after-0.4.0.md) | The losses and wrong answers that 0.4.0 keeps, and what was tried |
| [restore-omits-trigger-index](restore-omits-trigger-index.md) | A restore omitted the index of trigger records |
| [released-ticks-lost-with-replaced-file](released-ticks-lost-with-replaced-file.md) | Released ticks became `storage_lost` with a replaced file |
| [renumbered-run-loses-its-tag](renumbered-run-loses-its-tag.md) | A run that a recovery renumbered left its tag behind |
| [departure-after-clock-step](departure-after-clock-step.md) | A follower missed a slot that left its share after a step back of the clock |
| [live-follower-skips-after-a-wrong-first-start](live-follower-skips-after-a-wrong-first-start.md) | A live follower skipped data after a first start under a wrong clock |
| [cut-total-looks-exact](cut-total-looks-exact.md) | A part of a `packet_loss` total looked exact |
| [late-alert-on-saturated-disks](late-alert-on-saturated-disks.md) | A late alert lost the ticks after its oldest ones |
| [starved-start-depends-on-the-machine](starved-start-depends-on-the-machine.md) | The promise check required a run start from 1% of a core |
| [starved-health-report-expires-in-transit](starved-health-report-expires-in-transit.md) | Starved controllers refused starts that their reports confirmed |
| [dependency-releases-change-results](dependency-releases-change-results.md) | A new release of a dependency changed a commit's result |
| [ended-mute-ignores-alerts](ended-mute-ignores-alerts.md) | A mute that had ended still made alerts start no dump |
| [foreign-directory-entries](foreign-directory-entries.md) | A foreign directory among the manifests crashed the archiver |
| [narrowed-exclusion-has-no-proposal](narrowed-exclusion-has-no-proposal.md) | A slot's return to dumps had no proposal |
| [new-alert-precedes-backlog](new-alert-precedes-backlog.md) | A new alert was recorded before the backlog that connects it with an open dump |
| [ordered-stops-isolate-slots](ordered-stops-isolate-slots.md) | Stops that `apply` ordered isolated a slot |
| [partial-download-then-release](partial-download-then-release.md) | A download and a release together deleted data that nobody had copied |
| [request-id-is-taken-for-position](request-id-is-taken-for-position.md) | A caller's request ID was taken for a history position |
| [rewrites-with-further-faults](rewrites-with-further-faults.md) | Rewritten archive files, with a rollback, a release or a second loss |
| [rollback-forgets-alert-ids](rollback-forgets-alert-ids.md) | A recovery wrote back a dump, but not its alerts' IDs |
| [slow-etcd-starves-commands](slow-etcd-starves-commands.md) | Frequent alerts still block commands on a very slow etcd |
| [full-storage-discards-read-ticks](full-storage-discards-read-ticks.md) | Ticks that a writer had read were lost while storage was intermittently full |
| [verify-between-returned-files](verify-between-returned-files.md) | `verify` reported returned ticks as both stored and lost |
| [late-writer-is-retired-with-its-reads](late-writer-is-retired-with-its-reads.md) | A replaced writer whose reports were late was retired with the ticks that it had read |
| [link-checks-across-generations](link-checks-across-generations.md) | A second `apply` was refused on the links of the previous configuration |
| [replaced-helper-held-lost-ticks](replaced-helper-held-lost-ticks.md) | A replaced helper was retired while it held ticks that had left the ring |
| [old-open-run-overlaps-new-runs](old-open-run-overlaps-new-runs.md) | An earlier installation's open run was stretched over the new runs |
| [open-loss-is-called-known](open-loss-is-called-known.md) | An open run showed a loss of 0 as known |
| [follower-begins-before-restore](follower-begins-before-restore.md) | A follower began anew before a restore, and nobody was told |
| [old-installation-undoes-unmute](old-installation-undoes-unmute.md) | A server of an earlier installation undid an `unmute` |
| [unnoticed-outage-keeps-mute](unnoticed-outage-keeps-mute.md) | An API server ignored alerts just after it lost etcd |

## Bugs of 0.3.0

| File | Subject |
|---|---|
| [absence-omits-controller-outage](absence-omits-controller-outage.md) | A run's absences omitted the time in which the run controllers were down |
| [added-server-is-drained](added-server-is-drained.md) | A server that took the name of a removed one was drained |
| [address-change-waits-for-replicas](address-change-waits-for-replicas.md) | A change of `base_port` kept the daemons down until the replicas had exited |
| [alert-sender-unconfirmed](alert-sender-unconfirmed.md) | A revoked token or a muted source starts a dump through a new API server |
| [api-server-exits-before-migration](api-server-exits-before-migration.md) | API servers exited on a store of 0.1.0 that was not migrated yet |
| [apply-counts-unavailable-capacity](apply-counts-unavailable-capacity.md) | `apply` counted drained and failed servers as capacity |
| [apply-hides-changes](apply-hides-changes.md) | `apply` said "No changes" for a real change |
| [apply-keeps-only-dead-controller](apply-keeps-only-dead-controller.md) | `apply` removed every working controller or API server |
| [archive-copies-in-one-rack](archive-copies-in-one-rack.md) | Both copies of an archive file were in one rack |
| [archive-file-keeps-alert-late](archive-file-keeps-alert-late.md) | An archive file keeps `alert_late` after the reason has changed (open) |
| [archive-scrub-restarts](archive-scrub-restarts.md) | The archive's scrub started again after each restart |
| [archiver-drained-before-its-files-are-copied](archiver-drained-before-its-files-are-copied.md) | An archiver counted as drained before its files were copied |
| [archiver-without-volume-cannot-be-removed](archiver-without-volume-cannot-be-removed.md) | A running archiver without its volume could be neither drained nor declared lost |
| [backup-of-older-store](backup-of-older-store.md) | A backup could hold a store that was not recovered yet |
| [bad-manifest](bad-manifest.md) | One bad manifest stopped an archiver, or condemned an intact copy |
| [bad-sector-fails-storage-node](bad-sector-fails-storage-node.md) | One bad sector failed a storage node at every start |
| [bandwidth-divided-among-processes](bandwidth-divided-among-processes.md) | A slot that fitted every server's bandwidth got no owner |
| [bandwidth-limits-leave-slots-unplaced](bandwidth-limits-leave-slots-unplaced.md) | With bandwidth limits, an accepted `apply` left slots without an owner |
| [banner-safe-with-paused-partition](banner-safe-with-paused-partition.md) | The banner said "Data is safe" while one of two partitions was paused |
| [blackout-forgets-transition](blackout-forgets-transition.md) | A blackout with a rollback of the control servers forgot the last transition |
| [blank-notice-id-drops-alert](blank-notice-id-drops-alert.md) | A notice with a blank ID made the mission's next one a duplicate |
| [blocked-fence-forgets-frontend-gap](blocked-fence-forgets-frontend-gap.md) | A front-end's gap became `ring_overrun` while its fence waited for storage |
| [blocked-servers-prevent-loan](blocked-servers-prevent-loan.md) | Room on servers that could not save prevented a loan |
| [cabled-frontend-clock-breaks-summary](cabled-frontend-clock-breaks-summary.md) | A clock error of a cabled front-end made its cell unavailable |
| [cabled-slots-get-no-capacity](cabled-slots-get-no-capacity.md) | Cabled slots got no owner beside spare capacity |
| [cancelled-drill-hides-dump](cancelled-drill-hides-dump.md) | After an extended drill was cancelled, processes missed its end and the next dump's start |
| [cancelled-drill-starts-again](cancelled-drill-starts-again.md) | A process was told a second time of a drill that had been cancelled |
| [catching-up-delays-eviction](catching-up-delays-eviction.md) | An owner that was cut off kept its slot for longer while its standby caught up |
| [cell-keeps-copies-in-one-row](cell-keeps-copies-in-one-row.md) | A cell in one power row kept both copies there |
| [changed-selection-moves-slots](changed-selection-moves-slots.md) | Adding one slot to a follower delivered the others twice |
| [chaos-calls-etcd-leader-a-leak](chaos-calls-etcd-leader-a-leak.md) | Chaos reported an etcd member that became the leader as leaking files |
| [chaos-never-exhausts-a-cell](chaos-never-exhausts-a-cell.md) | Chaos and the promise check had become weaker |
| [chaos-overruns-start-of-dump](chaos-overruns-start-of-dump.md) | A front-end's gap at the start of a dump was recorded as `ring_overrun` |
| [checkpoint-in-older-store-repeats-slot](checkpoint-in-older-store-repeats-slot.md) | A checkpoint in an older store made a follower count a slot's records twice |
| [clock-excursion-postdates-commands](clock-excursion-postdates-commands.md) | After a corrected clock error, runs started an hour in the future |
| [clock-step-blinds-trigger](clock-step-blinds-trigger.md) | After a corrected clock error, the trigger read nothing and was `healthy` |
| [clock-step-hides-dump-events](clock-step-hides-dump-events.md) | After the cluster clock stepped back, processes got no dump events without etcd |
| [cold-start-leaves-cell-without-controller](cold-start-leaves-cell-without-controller.md) | After a blackout, a cell with few servers elected no controller |
| [commands-precede-recovery](commands-precede-recovery.md) | Commands were committed to a store that was not recovered yet |
| [console-blocks-added-api-server](console-blocks-added-api-server.md) | An open console cannot fail over to an API server that was added later |
| [console-calls-failure-no-change](console-calls-failure-no-change.md) | The console said "Nothing changed" for a command that had changed something |
| [console-hides-loss-and-replaced-mark](console-hides-loss-and-replaced-mark.md) | The console understated a loss, and replaced a mark silently |
| [console-omits-second-dump](console-omits-second-dump.md) | The console did not announce a second dump |
| [console-safe-while-cut-off](console-safe-while-cut-off.md) | The console called data safe while the control plane was cut off |
| [copies-in-one-power-row](copies-in-one-power-row.md) | One slow disk put both copies into one power row |
| [corrected-timeout-stays-halted](corrected-timeout-stays-halted.md) | A halted rollout ignored a corrected timeout |
| [cpu-limit-misses-unwaited-children](cpu-limit-misses-unwaited-children.md) | `limits.cpus` missed children that nobody waits for |
| [cut-link-makes-cell-unavailable](cut-link-makes-cell-unavailable.md) | One cut link between controller servers refused all runs |
| [damaged-release-log-blocks-recovery](damaged-release-log-blocks-recovery.md) | One damaged byte in a release log blocked the archive's recovery |
| [damaged-release-record-trims-data](damaged-release-record-trims-data.md) | A damaged release record of 0.3.0 let a recovery trim unarchived data |
| [dead-copies-stall-saved-follower](dead-copies-stall-saved-follower.md) | Dead copies of some slots stalled a follower's other slots |
| [dead-interval-omits-slots](dead-interval-omits-slots.md) | A dead-time interval named only some of the failed slots |
| [declared-source-cannot-be-muted](declared-source-cannot-be-muted.md) | A declared process that sent false alerts could not be muted |
| [defragmentation-can-corrupt-etcd](defragmentation-can-corrupt-etcd.md) | A defragmentation could corrupt etcd's data |
| [delayed-request-clears-replica-alarm](delayed-request-clears-replica-alarm.md) | A delayed request cleared a process's newer alarm |
| [deposed-controller-loses-move-events](deposed-controller-loses-move-events.md) | A deposed or killed controller lost its latest events |
| [descendant-survives-monitor-and-reaper](descendant-survives-monitor-and-reaper.md) | Killing a monitor and its reaper left a descendant alive |
| [destroyed-archiver-cannot-be-removed](destroyed-archiver-cannot-be-removed.md) | A destroyed archiver could not be removed |
| [disk-path-change-replaces-disk](disk-path-change-replaces-disk.md) | `apply` replaced an undrained disk whose new path differed only in punctuation |
| [drain-gives-up-only-archive-copy](drain-gives-up-only-archive-copy.md) | `drain` and `apply` gave up the archiver with the only copy |
| [drain-raises-dump-reserve](drain-raises-dump-reserve.md) | An accepted drain raised the dump reserve above the free space |
| [drain-waits-for-failing-replica](drain-waits-for-failing-replica.md) | A drain waited without end for a failing replica on another server |
| [drain-waits-for-optional-process](drain-waits-for-optional-process.md) | `drain` waited without end for an optional process |
| [drain-warning-ignores-cabling](drain-warning-ignores-cabling.md) | The warnings of a drain ignored cabling |
| [drained-replica-stalls-rollout](drained-replica-stalls-rollout.md) | A replica that stayed on a drained server stalled the rollout of the others |
| [drained-servers-isolate-controller](drained-servers-isolate-controller.md) | With most servers drained and switched off, every run was refused |
| [drills-use-dump-reserve](drills-use-dump-reserve.md) | Drills used up the dump reserve, so a real dump was lost |
| [dump-lacks-run-type](dump-lacks-run-type.md) | A dump just after a run's start lacked that run's type |
| [dump-only-slots-look-healthy](dump-only-slots-look-healthy.md) | A slot that only dumps request had no health |
| [dump-reserve-with-uneven-racks](dump-reserve-with-uneven-racks.md) | With uneven racks, the reserve for two dumps did not hold one |
| [dump-without-etcd-is-not-shown](dump-without-etcd-is-not-shown.md) | Status showed no dump during one that began without etcd |
| [duplicate-alert-announces-dump](duplicate-alert-announces-dump.md) | A duplicate alert hid the next dump's start from processes |
| [duplicate-alert-starts-second-dump](duplicate-alert-starts-second-dump.md) | A repeated alert ID started a second dump |
| [empty-store-refuses-trigger](empty-store-refuses-trigger.md) | A wiped etcd made the API refuse the running trigger |
| [endpoint-update-restores-old-token](endpoint-update-restores-old-token.md) | An update of the API endpoints could give a replica its previous token |
| [environments-sent-unencrypted](environments-sent-unencrypted.md) | The environments of declared processes crossed the network unencrypted |
| [evicted-writer-keeps-alert](evicted-writer-keeps-alert.md) | An evicted writer did not pass on an alert that only its agent held |
| [excluded-cell-refuses-runs](excluded-cell-refuses-runs.md) | An excluded module whose cell was switched off refused every run |
| [excluded-slot-blocks-runs](excluded-slot-blocks-runs.md) | One excluded, unreadable slot made a required trigger "behind" |
| [excluded-slots-hold-capacity](excluded-slots-hold-capacity.md) | Excluded slots kept their readout capacity |
| [excluded-slots-lower-headroom](excluded-slots-lower-headroom.md) | Excluded slots kept the ring headroom at or below zero |
| [exit-during-agent-restart](exit-during-agent-restart.md) | A replica's exit while its agent restarted left no record |
| [export-alters-large-parameters](export-alters-large-parameters.md) | An export altered integer parameters above 2^53 |
| [export-crashes-on-write-error](export-crashes-on-write-error.md) | `export_data` ended its caller with SIGSEGV on a full disk |
| [export-test-needs-dump-number](export-test-needs-dump-number.md) | The test of a pending export failed once |
| [extended-dump-lacks-added-slot](extended-dump-lacks-added-slot.md) | An extended dump lacked a slot that had just been added |
| [extended-dump-requests-removed-slot](extended-dump-requests-removed-slot.md) | An extended dump counted a removed slot's unread ticks as saved |
| [extents-grow-in-long-outage](extents-grow-in-long-outage.md) | A writer's reports grew without bound while the final tick stood still |
| [failed-archiver-withdraws-good-files](failed-archiver-withdraws-good-files.md) | One failed archiver disk made the run controller withdraw intact files |
| [failed-disk-remedy-discards-data](failed-disk-remedy-discards-data.md) | The remedy for a failed disk turned intact data into `storage_lost` |
| [failed-reads-delay-proxies](failed-reads-delay-proxies.md) | A cut-off writer's failed reads kept its oldest ticks from the proxies |
| [failed-version-checkpoint-refuses-runs](failed-version-checkpoint-refuses-runs.md) | The checkpoint of a failed version refused all runs |
| [failed-version-drops-positions](failed-version-drops-positions.md) | A failed version that followed fewer slots made the good one skip data |
| [failing-standbys-alternate](failing-standbys-alternate.md) | Two failing standbys replaced each other at every commit |
| [failure-reported-as-refusal](failure-reported-as-refusal.md) | Commands that had changed something exited with 1 |
| [fault-spreads-unproven-version](fault-spreads-unproven-version.md) | A fault during a rollout gave the last working replica an unproven version |
| [fenced-writer-reaches-the-log](fenced-writer-reaches-the-log.md) | Data of retired epochs was committed inside a pause |
| [flapping-standby-deposes-controller](flapping-standby-deposes-controller.md) | A standby on a flapping rack deposed healthy controllers |
| [flipped-bit-discards-new-data](flipped-bit-discards-new-data.md) | One flipped bit in an archiver's metadata made a recovery discard new data |
| [follow-drops-unknown-slots](follow-drops-unknown-slots.md) | `POST /follow` dropped the slots that its server did not know |
| [follower-epochs-decrease](follower-epochs-decrease.md) | A follower's epochs could decrease |
| [follower-gets-gap-for-saved-data](follower-gets-gap-for-saved-data.md) | A follower got a `not_requested` gap instead of saved data |
| [follower-lag-has-wrong-process](follower-lag-has-wrong-process.md) | Each follower's lag was attributed to the process whose name sorts last |
| [follower-skips-added-slot](follower-skips-added-slot.md) | A follower that was down skipped an added slot's first data |
| [follower-skips-moved-module](follower-skips-moved-module.md) | A follower skipped the saved data of a module that moved to another partition |
| [follower-state-changes-type](follower-state-changes-type.md) | `follower.state` changed the type of a subclass of `str` |
| [follower-stays-on-cut-off-server](follower-stays-on-cut-off-server.md) | `follow_slots` never left an API server that could not reach storage |
| [follower-stays-without-controller](follower-stays-without-controller.md) | A follower stayed with an API server that could not reach a controller |
| [forgotten-token-works-in-election](forgotten-token-works-in-election.md) | A token that a rollback had invalidated worked in each etcd election |
| [frequent-alerts-block-commands](frequent-alerts-block-commands.md) | Frequent alerts block commands while etcd is slow (partly fixed) |
| [frontend-latency-counts-as-backlog](frontend-latency-counts-as-backlog.md) | A permitted front-end latency disabled auxiliary writers |
| [frontend-outage-called-storage-lost](frontend-outage-called-storage-lost.md) | Chaos on 0.2.0 recorded 3.58 s as `storage_lost` |
| [frozen-api-loss-is-alert-late](frozen-api-loss-is-alert-late.md) | Ticks that a frozen API server delayed were `alert_late` |
| [full-standby-delays-orphan](full-standby-delays-orphan.md) | A full standby left a slot unsaved for 3 s |
| [halted-remedy-undoes-other-change](halted-remedy-undoes-other-change.md) | The remedy of a halted rollout undid an unrelated change |
| [handover-exceeds-transaction](handover-exceeds-transaction.md) | A handover from many large checkpoints exceeded etcd's transaction size |
| [held-alerts-overload-etcd](held-alerts-overload-etcd.md) | Alerts that were accepted without a quorum overloaded etcd when it returned |
| [held-alerts-split-dump](held-alerts-split-dump.md) | Overlapping alerts of an etcd outage can become two overlapping dumps (open) |
| [hung-agent-loses-dump](hung-agent-loses-dump.md) | A hung agent cost a confirmed slot its whole dump |
| [hung-api-server-counts-as-working](hung-api-server-counts-as-working.md) | A hung API server counted as working |
| [hung-disk-blocks-fences](hung-disk-blocks-fences.md) | A disk whose syncs hung could not be retired |
| [idle-follower-counts-as-live](idle-follower-counts-as-live.md) | A follower that got no data counted as watching for a supernova |
| [ignored-alert-is-not-logged](ignored-alert-is-not-logged.md) | An ignored alert left no event if etcd was down |
| [interrupted-restore-omits-losses](interrupted-restore-omits-losses.md) | An interrupted restore listed runs without their losses |
| [io-error-condemns-archive-copies](io-error-condemns-archive-copies.md) | A transient I/O error marked intact archive copies as damaged |
| [isolated-slot-gets-no-loan](isolated-slot-gets-no-loan.md) | A slot that needed its own process got no loan |
| [late-alert-loses-ticks-in-the-ring](late-alert-loses-ticks-in-the-ring.md) | A late alert lost ticks that a writer had time to read |
| [late-benchmark-fault](late-benchmark-fault.md) | A failover benchmark injected its fault after the dump |
| [late-overload-warning](late-overload-warning.md) | `degraded` came after the first loss of an overload |
| [late-recording-hides-dump-losses](late-recording-hides-dump-losses.md) | A dump that etcd recorded over 75 s late lacked its losses |
| [late-request-clears-listener-alarm](late-request-clears-listener-alarm.md) | A late request could clear a listener's newer alarm for good |
| [late-restore-hides-loss](late-restore-hides-loss.md) | A late restore listed a destroyed dump as complete |
| [learner-blocks-cold-start](learner-blocks-cold-start.md) | A learner that remembered a dead leader kept etcd without a quorum |
| [lent-disk-has-no-dump-reserve](lent-disk-has-no-dump-reserve.md) | A lent disk reserved nothing for its borrower's dumps |
| [live-follower-skips-rebuilt-run](live-follower-skips-rebuilt-run.md) | A live follower got a saved run as `not_requested` during the recovery of an older store |
| [live-follower-told-saved-ticks-lost](live-follower-told-saved-ticks-lost.md) | A live follower was told that saved ticks were lost |
| [live-follower-without-frontend-link](live-follower-without-frontend-link.md) | One cut link between an API server and a front-end hid its slots from the trigger |
| [live-time-after-clock-correction](live-time-after-clock-correction.md) | Live time was unknown after a corrected clock error |
| [live-time-without-room-for-a-dump](live-time-without-room-for-a-dump.md) | Live time counted disks without room for a dump as live |
| [liveness-after-adoption](liveness-after-adoption.md) | A hung process was never restarted if its agent restarted first |
| [loan-does-not-fit-slots](loan-does-not-fit-slots.md) | A large loan took several rounds |
| [loss-index-grows-without-limit](loss-index-grows-without-limit.md) | A large loss index made scrapes and run commands time out |
| [losses-grow-in-long-outage](losses-grow-in-long-outage.md) | A writer's losses grew while the control plane was down |
| [lost-token-after-api-restart](lost-token-after-api-restart.md) | A token that etcd has lost works again after an API server restart |
| [malformed-values-give-server-errors](malformed-values-give-server-errors.md) | Malformed values got status 500 or 503 |
| [member-change-deadlock](member-change-deadlock.md) | A short power loss after a change of etcd's members left no quorum |
| [mistyped-host-is-permanent](mistyped-host-is-permanent.md) | A mistyped `host` took a server down for good |
| [move-applied-after-its-end](move-applied-after-its-end.md) | A refused or finished `move` is applied later |
| [mute-long-replica-name](mute-long-replica-name.md) | The replica of a process with a long name cannot be muted |
| [muted-source-starts-dump](muted-source-starts-dump.md) | A muted source started a dump |
| [muted-trigger-counts-as-live](muted-trigger-counts-as-live.md) | A muted trigger counted as supernova live time |
| [nested-notice-stops-listener](nested-notice-stops-listener.md) | A deeply nested message ended every listener |
| [new-installation-hides-old-data](new-installation-hides-old-data.md) | A new installation's `not_requested` records hid the data of the old archive |
| [new-installation-repeats-file-names](new-installation-repeats-file-names.md) | A new installation repeated the names of archive files |
| [new-installation-withdraws-files](new-installation-withdraws-files.md) | A new installation deleted intact archive files before the restore |
| [new-member-never-starts](new-member-never-starts.md) | A server that had missed an `apply` never learned of it |
| [next-drops-deferred-pause](next-drops-deferred-pause.md) | `run next` dropped a deferred pause |
| [next-with-configure-is-unconfirmed](next-with-configure-is-unconfirmed.md) | `run next` succeeded before the writers knew of its run |
| [obsolete-copy-failure-alarm](obsolete-copy-failure-alarm.md) | `storage_copy_failed` stayed raised for a copy that was no longer needed |
| [old-disk-with-replaced-members](old-disk-with-replaced-members.md) | An old etcd disk whose members were replaced blocked the start for good |
| [old-held-alert-repeats-dump](old-held-alert-repeats-dump.md) | A server that returned after 30 days repeated an alert |
| [old-installation-ends-run](old-installation-ends-run.md) | A server of an earlier installation ended the open run and a dump |
| [old-installation-replaces-configuration](old-installation-replaces-configuration.md) | A server of an earlier installation replaced the applied configuration |
| [older-catalogue-lists-replaced-file](older-catalogue-lists-replaced-file.md) | After a rollback, a file that had been archived again was recorded as lost |
| [only-a-learner-survives](only-a-learner-survives.md) | No leader was elected if only a learner's disk survived |
| [other-cell-forgets-returned-node](other-cell-forgets-returned-node.md) | With several cells, a returned disk's next restart still lost its data |
| [outage-alarm-is-not-retried](outage-alarm-is-not-retried.md) | The webhook never learned of an outage that ended first |
| [outage-claims-earlier-losses](outage-claims-earlier-losses.md) | Losses from before an outage were called `frontend_down` |
| [outdated-api-server-answers-not-found](outdated-api-server-answers-not-found.md) | An API server without etcd called a new process unknown |
| [output-error-exits-as-refused](output-error-exits-as-refused.md) | An applied command exited with 1 if it could not write its output |
| [own-wrong-clock-blamed-on-frontend](own-wrong-clock-blamed-on-frontend.md) | A front-end that had recovered was blamed for the cluster's wrong clock |
| [partial-dump-download-succeeds](partial-dump-download-succeeds.md) | `download` of a partly archived dump reported success |
| [partition-blamed-on-frontend](partition-blamed-on-frontend.md) | Two racks that were cut off together recorded their loss as `frontend_down` |
| [partitioned-server-exceeds-capacity](partitioned-server-exceeds-capacity.md) | A partitioned server saved more slots than its capacity |
| [pending-command-cannot-be-ended](pending-command-cannot-be-ended.md) | A command with an unknown outcome could not be abandoned, and its repeat undid later commands |
| [power-cycles-isolate-slots](power-cycles-isolate-slots.md) | Quick power cycles isolated slots |
| [power-loss-without-slot-alarm](power-loss-without-slot-alarm.md) | A power loss of most servers raised no alarm for the slots that it stopped |
| [powered-off-cell-is-ring-overrun](powered-off-cell-is-ring-overrun.md) | A cell whose servers were all off lost its data as `ring_overrun` |
| [process-alarm-hides-new-problem](process-alarm-hides-new-problem.md) | An acknowledged `process_alarm` hid the process's next problem |
| [promise-check-loss-on-all-slots](promise-check-loss-on-all-slots.md) | The promise check once found a loss on every slot of one run (open) |
| [proxies-ignore-added-servers](proxies-ignore-added-servers.md) | Servers that `apply` added were never proxies |
| [range-export-of-moved-slot](range-export-of-moved-slot.md) | A time-range export put a moved slot into the wrong module's file |
| [reads-answer-from-older-store](reads-answer-from-older-store.md) | Reads answered from a store that had gone back |
| [reboot-batch-exceeds-capacity](reboot-batch-exceeds-capacity.md) | A reboot drained more servers at once than the others could replace |
| [reboot-undrains-operator-drain](reboot-undrains-operator-drain.md) | The end of a reboot undid an operator's drain |
| [recovery-adds-stream-to-removed-slot](recovery-adds-stream-to-removed-slot.md) | A recovery gave a removed slot with one stream the logs of both |
| [recovery-applies-stale-bundle](recovery-applies-stale-bundle.md) | Recovery applied the control servers' old bundle |
| [recovery-forgets-archived-losses](recovery-forgets-archived-losses.md) | An archived, incomplete dump became complete after a recovery |
| [recovery-forgets-removed-slots](recovery-forgets-removed-slots.md) | A recovery forgot removed slots, and their archive files were then deleted |
| [recovery-hides-losses-of-removed-slots](recovery-hides-losses-of-removed-slots.md) | A recovery hid the losses of removed slots |
| [recovery-ignores-unmounted-files](recovery-ignores-unmounted-files.md) | A recovery recorded the files of unmounted archive volumes as permanently lost |
| [recovery-lists-replaced-file](recovery-lists-replaced-file.md) | A recovery of etcd listed a replaced file beside its replacements |
| [recovery-loss-outlasts-returned-archive](recovery-loss-outlasts-returned-archive.md) | A loss that a recovery recorded outlasted the return of the archive |
| [recovery-marks-archived-lost](recovery-marks-archived-lost.md) | A recovery recorded an archived dump as lost |
| [recovery-spreads-failed-version](recovery-spreads-failed-version.md) | A recovery of etcd started the version whose rollout had halted |
| [recovery-waits-for-removed-servers](recovery-waits-for-removed-servers.md) | Wiped control servers formed no store once their bundles' other servers had been replaced |
| [refusal-is-not-repeated](refusal-is-not-repeated.md) | A refused command succeeded when its request ID was repeated |
| [refused-command-applies-later](refused-command-applies-later.md) | A refused `release` deleted the run later |
| [release-forgotten-with-its-archivers](release-forgotten-with-its-archivers.md) | A recovery recorded released data as lost once its archivers had been replaced |
| [release-frees-nothing-on-full-disk](release-frees-nothing-on-full-disk.md) | `release` freed nothing on a full archiver disk |
| [release-gives-up-unchecked-file](release-gives-up-unchecked-file.md) | `release` gave up a file whose copies were only unreadable |
| [release-misses-isolated-alert](release-misses-isolated-alert.md) | `release` did not see an alert that only cut-off agents held |
| [release-retry-reports-no-change](release-retry-reports-no-change.md) | `release` deleted a file and exited with 2 |
| [released-drill-blocks-dump-export](released-drill-blocks-dump-export.md) | Releasing a drill made a later dump unexportable |
| [released-dump-forgets-losses](released-dump-forgets-losses.md) | A released incomplete dump became complete in a recovery |
| [released-slot-exceeds-capacity](released-slot-exceeds-capacity.md) | A server saved one slot more than its capacity when a lease ended |
| [removed-replica-keeps-removed-slot](removed-replica-keeps-removed-slot.md) | Nobody read a removed slot of a removed replica |
| [removed-selection-repeats-records](removed-selection-repeats-records.md) | A follower whose slots had all been removed repeated their last records |
| [removed-server-keeps-processes](removed-server-keeps-processes.md) | A server that was removed while unreachable kept its processes |
| [removed-slot-follower](removed-slot-follower.md) | Following a slot that the configuration has removed |
| [removed-slot-hides-pending-ticks](removed-slot-hides-pending-ticks.md) | Removing a slot hid the loss of its pending ticks |
| [removed-witnesses](removed-witnesses.md) | An outage became `ring_overrun` once a writer's first witnesses were removed |
| [renamed-partition-empties-share](renamed-partition-empties-share.md) | Renaming a partition left a follower's old replicas without slots |
| [renamed-partition-remainders](renamed-partition-remainders.md) | A partition's rename hides it from old replicas and from a lagging follower (open) |
| [repair-pass-waits-for-each-log](repair-pass-waits-for-each-log.md) | `storage_unreadable` and repair waited for a busy controller's backlog once for each log |
| [repair-test-omitted-health](repair-test-omitted-health.md) | The test of three replicas no longer required `at_risk` |
| [repair-waits-for-hung-target](repair-waits-for-hung-target.md) | Repair waited for a wiped node that took no copy |
| [repeat-returns-other-result](repeat-returns-other-result.md) | A repeated command returned the outcome of another operator's command |
| [repeated-rebalance-loses-result](repeated-rebalance-loses-result.md) | A `rebalance` that had moved its slots exited with 4, or listed no moves |
| [repeated-restart-reports-another](repeated-restart-reports-another.md) | A repeated `restart cluster` reported a later restart's outcome |
| [repeated-start-needs-removed-slot](repeated-start-needs-removed-slot.md) | The repeat of a successful `run start` had an unknown outcome |
| [replaced-file-blocks-drain](replaced-file-blocks-drain.md) | A replaced archive file blocked its server's drain for ever |
| [replica-endpoints-stale](replica-endpoints-stale.md) | A declared process could not send alerts after the `api` role had moved |
| [replica-stays-on-full-disk](replica-stays-on-full-disk.md) | A replica on a full file system never started, and never moved |
| [replicas-stay-in-one-rack](replicas-stay-in-one-rack.md) | Replicas that failures had put in one rack stayed there |
| [restart-borrows-no-room](restart-borrows-no-room.md) | `restart cluster` left a full cell's slots without an owner |
| [restart-never-delivered](restart-never-delivered.md) | `restart process` succeeds, and the process never restarts |
| [restart-request-id-reuse](restart-request-id-reuse.md) | A reused request ID reported a restart that did not happen |
| [restart-waits-for-broken-process](restart-waits-for-broken-process.md) | A rolling restart or reboot waited without end for what was broken before it |
| [restarted-agent-misjudges-dump](restarted-agent-misjudges-dump.md) | A restarted agent ended a real dump early, or kept a cancelled drill |
| [restarted-writers-wait-for-slots](restarted-writers-wait-for-slots.md) | Restarted writers waited for their slots |
| [restore-disables-new-installation](restore-disables-new-installation.md) | A restore disabled an installation with other control servers |
| [restore-drops-configuration-history](restore-drops-configuration-history.md) | After `apply` and `restore` on a new installation, old runs named other configurations |
| [restore-duplicates-renumbered-records](restore-duplicates-renumbered-records.md) | Two backups restored a renumbered run and dump twice |
| [restore-ends-open-run](restore-ends-open-run.md) | A restore before the recovery ended the open run in the past |
| [restore-into-new-installation](restore-into-new-installation.md) | A restore on a new installation left the logs empty |
| [restore-keeps-truncated-run](restore-keeps-truncated-run.md) | A newer backup did not repair a run that an older one had truncated |
| [restore-omits-reused-numbers](restore-omits-reused-numbers.md) | A restore omitted a real dump whose number was in use, and `release` deleted its file |
| [restore-revives-deleted-records](restore-revives-deleted-records.md) | A restore revived a removed tag and a cleared loss |
| [restored-runs-are-not-loaded](restored-runs-are-not-loaded.md) | Controllers and API servers never loaded restored runs |
| [resumed-writer-adopts-wrong-clock](resumed-writer-adopts-wrong-clock.md) | A resumed writer adopted a wrong front-end clock |
| [resumed-writer-is-reported-as-not-saving](resumed-writer-is-reported-as-not-saving.md) | Status reported a resumed writer as not saving |
| [resumed-writers-miss-peers](resumed-writers-miss-peers.md) | Writers that restarted together without etcd did not know each other |
| [returned-archive-copy-is-ignored](returned-archive-copy-is-ignored.md) | Archive files that were away for a few seconds stayed lost |
| [returned-file-cancels-no-indexed-loss](returned-file-cancels-no-indexed-loss.md) | A returned archive file did not cancel a loss in the loss index |
| [returned-lost-node-is-no-source](returned-lost-node-is-no-source.md) | A disk that was declared lost and worked again could not supply its data |
| [returned-owner-pauses-reads](returned-owner-pauses-reads.md) | An owner read nothing for 2 s after a partition |
| [returning-disk-archives-ticks-twice](returning-disk-archives-ticks-twice.md) | A returning archiver disk put a run into the archive twice |
| [returning-only-copy-deleted](returning-only-copy-deleted.md) | A returning archiver's only copy of a dump was deleted |
| [returning-server-replaces-restored-configuration](returning-server-replaces-restored-configuration.md) | A returning server replaces a restored configuration (open) |
| [reused-name-deletes-old-file](reused-name-deletes-old-file.md) | A file whose name was reused was deleted as a surplus copy |
| [reverted-scaling-repeats-records](reverted-scaling-repeats-records.md) | Reverting `replicas` made one replica's state count records twice |
| [revocation-not-written-back](revocation-not-written-back.md) | A revocation that etcd had lost never reached a new API server |
| [revoked-token-commits](revoked-token-commits.md) | A revoked token committed commands |
| [revoked-token-reads](revoked-token-reads.md) | A returning API server served reads to a revoked token |
| [revoking-admin-revokes-replacement](revoking-admin-revokes-replacement.md) | Revoking `admin` after the phase `prepare` also revoked its replacement |
| [rollback-drops-loss-alarms](rollback-drops-loss-alarms.md) | A rollback of etcd removed unacknowledged `data_lost` alarms |
| [rollback-forgets-command-results](rollback-forgets-command-results.md) | After a rollback of etcd, a repeated request ID applied its command again |
| [rollback-forgets-loan](rollback-forgets-loan.md) | After a rollback, a lender could fill room that it had lent |
| [rollback-forgets-losses](rollback-forgets-losses.md) | A rollback of etcd and the controllers' disks forgot unarchived losses |
| [rollback-loses-release](rollback-loses-release.md) | After a rollback, a released run was listed as lost |
| [rollback-reports-released](rollback-reports-released.md) | After a rollback, intact data was called released |
| [rollback-revives-drains](rollback-revives-drains.md) | A rollback of etcd put ended drains back in force |
| [rollback-revives-replica-epoch](rollback-revives-replica-epoch.md) | A rollback that forgot only a move left the trigger with a refused epoch |
| [rollback-trusts-writers-reports](rollback-trusts-writers-reports.md) | Just after a rollback, a run could show nothing pending without evidence |
| [rollout-with-more-slots-halts](rollout-with-more-slots-halts.md) | A working version that followed more slots always failed its rollout |
| [rollover-stale-override](rollover-stale-override.md) | A rollover started runs with parameters that their type refuses |
| [rollover-times-out-processes](rollover-times-out-processes.md) | `run next` timed out on processes that kept their `transition_timeout_s` |
| [run-type-change-ignores-order](run-type-change-ignores-order.md) | A rollover to another run type ignored the `order` of optional processes |
| [saved-follower-starts-in-future](saved-follower-starts-in-future.md) | A follower of saved data that started under a wrong clock got nothing |
| [saved-follower-stays-behind](saved-follower-stays-behind.md) | A follower of saved data stayed behind on slots that were switched off |
| [saved-follower-stays-in-future](saved-follower-stays-in-future.md) | Open: a follower of saved data keeps a position from a wrong clock |
| [schedule-retries-starve-api-server](schedule-retries-starve-api-server.md) | Retries to hundreds of silent agents starved an API server |
| [second-rollover-times-out-process](second-rollover-times-out-process.md) | A second `run next` during a rollover timed out a process |
| [share-of-declared-version](share-of-declared-version.md) | `GET /replica/share` gave a replica the slots of the declared version |
| [shared-client-loses-alert](shared-client-loses-alert.md) | A client with over 100 waiting reads could not send an alert |
| [short-stalls-add-up-to-eviction](short-stalls-add-up-to-eviction.md) | Short stalls added up to an eviction |
| [silent-node-delays-copies](silent-node-delays-copies.md) | A node that answered no fence delayed copies, and its alarm lapsed |
| [slot-queries-starve-in-failover](slot-queries-starve-in-failover.md) | Reads of `/slots` hung after the loss of a rack or row |
| [slot-readded-to-other-partition](slot-readded-to-other-partition.md) | A slot that returned in another partition left its run with ticks that nobody captured |
| [slow-archiver-stops-trims](slow-archiver-stops-trims.md) | One slow archiver of three stopped all trims |
| [slow-cell-makes-others-pending](slow-cell-makes-others-pending.md) | A silent cell made the other cells' saved ticks `pending` |
| [slow-disk-stays-in-nodeset](slow-disk-stays-in-nodeset.md) | A very slow disk stayed in its nodesets |
| [slow-disks-are-not-lent](slow-disks-are-not-lent.md) | Slow disks were not lent to a cell that had none |
| [slow-frontend-stalls-live-follower](slow-frontend-stalls-live-follower.md) | A slow link to one front-end withheld a live follower's data of all others |
| [slow-link-wastes-proxy-requests](slow-link-wastes-proxy-requests.md) | A writer on a saturated link lost data beside willing proxies |
| [slow-server-stays-standby](slow-server-stays-standby.md) | A server that was evicted as too slow stayed a standby |
| [slow-writers-without-control-plane](slow-writers-without-control-plane.md) | Slow writers lost data beside idle servers while the control plane was down |
| [space-alarm-outlives-member](space-alarm-outlives-member.md) | A space alarm outlived its member, and the store stayed read-only |
| [stalled-disks-prevent-loan](stalled-disks-prevent-loan.md) | A cell whose disks stalled borrowed none |
| [standby-cpu-share-is-guessed](standby-cpu-share-is-guessed.md) | A term moved every 30 s among starved controllers, or stayed with a starved one |
| [starved-archivers-never-catch-up](starved-archivers-never-catch-up.md) | Archivers that are all short of CPU time never catch up (open) |
| [starved-controller-keeps-term](starved-controller-keeps-term.md) | A controller with 2% of a core kept its term beside standbys with 20% |
| [starved-controller-test-order](starved-controller-test-order.md) | The test of starved controllers depended on the order of events |
| [starved-controllers-depose-each-other](starved-controllers-depose-each-other.md) | Controllers that were all short of CPU time kept deposing each other |
| [stop-after-outage-ignores-dump](stop-after-outage-ignores-dump.md) | A timed or deferred stop landed inside an acknowledged dump |
| [stop-inside-isolated-dump](stop-inside-isolated-dump.md) | A stop landed inside a dump whose alert only an unreachable agent held |
| [storage-fills-without-alarm](storage-fills-without-alarm.md) | A dump left a run without space, with no alarm before |
| [storage-loan-is-used-late](storage-loan-is-used-late.md) | A dump lost data as `storage_full` beside borrowed, empty disks |
| [store-recover-unconfirmed-token](store-recover-unconfirmed-token.md) | `store recover` does not confirm its token |
| [surplus-copy-deleted-unchecked](surplus-copy-deleted-unchecked.md) | A surplus archive copy was deleted without a check of the one that stays |
| [test-notice-starts-dump](test-notice-starts-dump.md) | A notice with `alert_type: TEST_COINC_MSG` started a real dump |
| [timeout-skips-history-pruning](timeout-skips-history-pruning.md) | One timeout skipped the pruning of history |
| [transitions-follow-failed-declaration](transitions-follow-failed-declaration.md) | After a halted rollout, the good version got the transitions of the failed declaration |
| [trigger-starved-at-niceness-10](trigger-starved-at-niceness-10.md) | A replacement trigger at niceness 10 sent its alert too late |
| [unadopted-stale-replica](unadopted-stale-replica.md) | A replica whose monitor stalled at the agent's start kept running beside its replacement |
| [uncatalogued-file-judged-by-trims](uncatalogued-file-judged-by-trims.md) | A file outside the catalogue was judged without the releases |
| [unconfirmed-move-has-no-event](unconfirmed-move-has-no-event.md) | A move that etcd did not confirm had no event |
| [unknown-cell-shown-as-zero](unknown-cell-shown-as-zero.md) | A cell without a controller was shown as zero and down |
| [unknown-cell-suppresses-alarms](unknown-cell-suppresses-alarms.md) | While one cell was off, no alarm cleared |
| [unknown-move-is-called-refused](unknown-move-is-called-refused.md) | A `move` that was reported as refused moved slots |
| [unknown-time-begins-early](unknown-time-begins-early.md) | The unknown time of an outage began over 2 s early |
| [unreadable-agent-cache](unreadable-agent-cache.md) | A read error on `agent.json.gz` ended every new agent |
| [unreadable-backlog-delays-trigger](unreadable-backlog-delays-trigger.md) | An unreadable archived range delayed every batch of a follower |
| [unreadable-file-delays-later-files](unreadable-file-delays-later-files.md) | One unreadable archive file delayed a follower's later files |
| [uptime-counts-time-before-existence](uptime-counts-time-before-existence.md) | Uptime counted the time before a slot or the cluster existed |
| [verify-calls-returned-file-lost](verify-calls-returned-file-lost.md) | `verify` called a returned archive file lost while it was being checked |
| [verify-fails-after-controller-change](verify-fails-after-controller-change.md) | `verify` reported a violation just after a change of run controller |
| [version-good-before-replay](version-good-before-replay.md) | A version that never finished `configure` became the good version |
| [webhook-misses-short-alarm](webhook-misses-short-alarm.md) | The webhook missed the raising of a short alarm |
| [wiped-member-founds-second-store](wiped-member-founds-second-store.md) | One wiped disk created a second etcd cluster |
| [withdrawn-last-copy-deleted](withdrawn-last-copy-deleted.md) | The last intact copy of a dump's ticks was deleted after a withdrawal |
| [withdrawn-next-is-unknown](withdrawn-next-is-unknown.md) | A `run next` whose following run was withdrawn exited with 3 on every repeat |
| [witness-has-no-checksum](witness-has-no-checksum.md) | A controller's record of the store had no checksum |
| [writer-exits-isolate-all-slots](writer-exits-isolate-all-slots.md) | Repeated exits of all writers left half of the slots without an owner |
