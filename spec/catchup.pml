/* Transfers between devices (C2, C3), one at a time. */

/* Closed epochs that device d needs in order to vote in the view that it has installed. */
#define neededEpochs(d) (contains(group[device[d].epoch], d) -> uncoveredBy(d, intervalStart[device[d].epoch]) : 0)

#ifdef WITHOUT_C3_MAJORITY
#define isC3Quorum(sources, e) ((sources) != 0)
#else
#define isC3Quorum(sources, e) isMajority(countOf(sources), group[e])
#endif

#ifdef WITHOUT_C3_INSTALL
#define isC3Source(e) contains(group[e], source)
#else
#define isC3Source(e) (contains(group[e], source) && device[source].epoch > (e))
#endif

/* The receiver has closed every epoch that it needs, so it is a source if it was in the group. */
#ifdef WITHOUT_C3_SELF_MEMBERSHIP
#define ownSource(e) bitOf(receiver)
#else
#define ownSource(e) (group[e] & bitOf(receiver))
#endif

inline chooseReceiver(d) {
	neededEpochs(d) != 0 -> receiver = d
}

inline chooseSource(d) {
	d != receiver && isInAnyGroup(d) -> source = d
}

/* Reads the epochs that the source covers (C2), and those for which it is a C3 source. */
inline readHeader() {
	c2Epochs = device[source].coverage & neededEpochs(receiver);
	for (epochIndex : 0 .. EPOCHS - 1) {
		if
		:: contains(neededEpochs(receiver) & ~c2Epochs, epochIndex) && isC3Source(epochIndex) ->
			c3Epochs = c3Epochs | bitOf(epochIndex)
		:: else
		fi
	}
	skip
}

inline mergeTransfer() {
	mergeRecord(device[receiver].record, device[receiver].hasInput, record, hasInput);
	if
	:: c2Epochs != 0 -> reachStep(C2_COVERAGE); device[receiver].coverage = device[receiver].coverage | c2Epochs
	:: else
	fi;
	for (epochIndex : 0 .. EPOCHS - 1) {
		if
		:: contains(c3Epochs, epochIndex) ->
			device[receiver].c3Sources[epochIndex] = device[receiver].c3Sources[epochIndex] | bitOf(source);
			if
			:: isC3Quorum(device[receiver].c3Sources[epochIndex] | ownSource(epochIndex), epochIndex) ->
				reachStep(C3_COVERAGE);
				device[receiver].coverage = device[receiver].coverage | bitOf(epochIndex)
			:: else
			fi
		:: else
		fi;
		if
		:: contains(device[receiver].coverage, epochIndex) -> device[receiver].c3Sources[epochIndex] = 0
		:: else
		fi
	}
	receiver = 0; source = 0; c2Epochs = 0; c3Epochs = 0; record = 0; hasInput = false
}

#ifdef WITHOUT_HEADER_FIRST
#define readFirst()  record = device[source].record; hasInput = device[source].hasInput
#define readSecond() readHeader()
#else
#define readFirst()  readHeader()
#define readSecond() record = device[source].record; hasInput = device[source].hasInput
#endif

/* Other steps interleave between the two reads and the merge. */
proctype catchUp() {
	byte receiver, source, c2Epochs, c3Epochs, record;
	bool hasInput;

	do
	:: atomic {
			if
			forAnyDevice(chooseReceiver)
			fi;
			if
			forAnyDevice(chooseSource)
			fi;
			d_step { readFirst() }
#ifndef STEPWISE
			d_step { readSecond(); mergeTransfer() }
		}
#else
		}
		d_step { readSecond() }
		d_step { mergeTransfer() }
#endif
	od
}
