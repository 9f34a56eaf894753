# She called, or routed through, a relay in her own forbidden country

Cases: `trust/waived-circuit-uses-rebooted-landmark`, `trust/way-back-calls-rebooted-landmark`, `links/forecast-calls-relay-in-her-country`.

**Found by** the independent tests of 0.9.0.

**It showed** after a landmark's reboot, and in a forecast for a trip.

**Cause.** Three checks tested the centre of a landmark's disc, which for a proved disc is another anchor's place. A forecast took its supposed policy for hers.

**Fix.** `Profile::bounds` says whom she may call or route through. It is her policy before any waiver, or her saved one in a forecast. The prover tests every node's whole disc against it, waived or not, and the planner does the same. A contact is only a point, so contacts name no landmark with a wide proved disc, and one with a wide survey only if there is no other.

**Tests.** `her_bounds_keep_payload_from_any_relay_that_may_be_inside_them`, `no_packet_goes_to_a_relay_in_a_country_that_she_has_added_even_if_no_other_is_left`, and `contacts_name_no_landmark_by_a_centre_that_it_may_be_far_from`.

**Cost.** A rebooted landmark is no way back until it is surveyed again.
