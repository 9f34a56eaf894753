//! What a reporter's commands tell another program.

use std::fs;

use serde_json::{Value, json};

use crate::REPORTER;
use crate::files::Bureau;

/// Runs a command, checks its exit code and these fields, and returns all that it printed.
#[track_caller]
fn tells(bureau: &Bureau, arguments: &[&str], code: i32, fields: &Value) -> Value {
    let mut command = bureau.network.command(&[arguments, &["--home", REPORTER, "--json"]].concat());
    if arguments == ["send", "--service", "echo"] {
        command.stdin(fs::File::open(bureau.network.path("bytes")).unwrap());
    }
    let ran = command.output().unwrap();
    let told: Value = serde_json::from_slice(&ran.stdout).unwrap_or_else(|why| panic!("{why}: {ran:?}"));
    assert_eq!((ran.status.code(), &told["ok"], told["error"].is_null()), (Some(code), &json!(code == 0), code == 0));
    fields.as_object().unwrap().iter().for_each(|(name, value)| assert_eq!(&told[name], value, "{name} in {told}"));
    told
}

#[test]
fn each_command_prints_one_object_whatever_happens() {
    let bureau = Bureau::start();
    fs::write(bureau.network.path("bytes"), [0xff, 0, 7]).unwrap();

    let proved =
        json!({ "delivery": "delivered", "reply": "héllo", "bureau": "paris", "verdict": "proved", "saved": true });
    assert!(tells(&bureau, &["send", "--service", "echo", "héllo"], 0, &proved)["receipt"].is_string());
    tells(&bureau, &["send", "--service", "echo"], 0, &json!({ "reply": null, "reply_hex": "ff0007" }));
    tells(&bureau, &["send", "--service", "none", "hello"], 1, &json!({ "delivery": "not_delivered" }));
    let unsent = json!({ "delivery": "not_sent", "verdict": null, "saved": false });
    tells(&bureau, &["send", "--never", "FR", "hello"], 1, &unsent);
    tells(&bureau, &["send", ""], 2, &unsent);

    let sent = tells(&bureau, &["send-file", "bytes"], 0, &json!({ "size": 3, "saved": true }));
    let stored = bureau.network.path("inbox").join(sent["stored_as"].as_str().unwrap());
    assert_eq!((fs::read(stored).unwrap(), &sent["bytes"]["unproved"]), (vec![0xff, 0, 7], &json!(0)));
    let forecast = tells(&bureau, &["send-file", "bytes", "--forecast"], 0, &json!({ "stored_as": null }));
    assert!(forecast["forecast_s"][0].is_number());
    tells(&bureau, &["send-file", "missing"], 2, &json!({}));

    let well = tells(&bureau, &["doctor"], 0, &json!({ "network": "test", "problem": null }));
    assert!(well["circuit"]["rtt_us"].as_u64().unwrap() < well["circuit"]["max_rtt_us"].as_u64().unwrap());
    let refused = tells(&bureau, &["doctor", "--never", "FR"], 1, &json!({ "circuit": null }));
    assert!(refused["problem"].as_str().unwrap().contains("you are in FR"));
}
