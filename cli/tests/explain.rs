//! `alibi explain`, as typed.

use std::process::Command;

fn explain(options: &str) -> (Option<i32>, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_alibi")).arg("explain").args(options.split(' ')).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn json_has_the_codes_and_the_limit_and_takes_negative_coordinates() {
    let (code, text) = explain("--from -33.9,18.4 --via -23.5,-46.6 --to -34.6,-58.4 --never {uk},{us} --json");
    let answer: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!((code, &answer["never"]), (Some(0), &serde_json::json!(["GB", "US"])));
    let [first_us, last_us]: [u64; 2] = serde_json::from_value(answer["max_stage_rtt_us"].clone()).unwrap();
    // São Paulo is about 3,200 km from the Falklands, which light in fibre goes to and from in 31 ms.
    assert!((29_000..32_000).contains(&first_us) && answer["max_rtt_us"] == first_us + last_us, "{text}");
}

#[test]
fn no_limit_depends_on_where_she_is() {
    let [near, inside] =
        ["Madrid,ES", "Moscow,RU"].map(|from| explain(&format!("--from {from} --to Paris,FR --never ru --json")));
    let answer: serde_json::Value = serde_json::from_str(&near.1).unwrap();
    assert_eq!((&near, &answer["max_stage_rtt_us"]), (&inside, &serde_json::json!([answer["max_rtt_us"]])));
}

#[test]
fn never_twice_takes_a_landmark_at_each_end() {
    let asked = |route: &str| explain(&format!("{route} --to Berlin,DE --never-twice")).1;
    assert!(asked("--from Lisbon,PT").contains("takes two landmarks"));
    assert!(asked("--from Lisbon,PT --via Madrid,ES --via Potsdam,DE").contains("must fit one of these rows"));
    assert!(asked("--from Lisbon,PT --via Prague,CZ --via Potsdam,DE").contains("cannot be proved"));
}

#[test]
fn words_name_the_country_that_matters() {
    assert!(explain("--from Berlin --to Paris,FR --never ru,cn").1.contains("The limit is set by Russia"));
    assert!(explain("--from Helsinki --to Tokyo --never ru").1.contains("Tokyo, JP is too near Russia"));
    let across = explain("--from Stockholm,SE --via Stockholm,SE --to Tokyo --never ru");
    assert!(across.1.contains("crosses or passes too near Russia"));
    assert!(explain("--from Minsk,BY --to Berlin --never ru,by").1.contains("Minsk, BY is in or too near Belarus"));
}

#[test]
fn each_stage_has_its_own_limit_and_is_compared_with_real_routes() {
    let route = "--from Madrid,ES --via Lisbon,PT --to Paris,FR --never ru";
    let answer: serde_json::Value = serde_json::from_str(&explain(&format!("{route} --json")).1).unwrap();
    let limits: [u64; 2] = serde_json::from_value(answer["max_stage_rtt_us"].clone()).unwrap();
    assert!(limits.iter().all(|limit_us| (24_000..34_000).contains(limit_us)), "{answer}");
    assert!(explain(route).1.contains("Stage 2, Lisbon, PT to Paris, FR and back, must take at most"));
    assert!(explain("--from Berlin --to Paris,FR --never ru").1.contains("unlikely to be proved"));
    assert!(explain("--from Berlin --to Paris,FR --never cn").1.contains("most would do"));
}

#[test]
fn no_route_has_a_landmark_as_its_entry() {
    let two = "--from Madrid,ES --via Lisbon,PT --via Coimbra,PT --to Paris,FR --never ru";
    assert_eq!(explain(two).0, Some(0));
    let (code, text) = explain(&format!("{two} --via Nantes,FR"));
    assert!(code == Some(2) && text.contains("entry is a volunteer's"), "{text}");
}

#[test]
fn bad_input_exits_2() {
    for options in ["--from 91,0 --to 0,0 --never RU", "--from 1,1 --to 0,0 --never ZZ", "--from 1,1 --to 0,0"] {
        assert_eq!(explain(options).0, Some(2), "{options}");
    }
}

#[test]
fn policies_are_taken_as_people_type_and_save_them() {
    let asked = |policy: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_alibi"));
        let output =
            command.args(["explain", "--from", "Nairobi", "--to", "Cape Town", "--json"]).args(policy).output();
        output.map(|output| String::from_utf8([output.stdout, output.stderr].concat()).unwrap()).unwrap()
    };
    let never = |list| serde_json::from_str::<serde_json::Value>(&asked(&["--never", list])).unwrap()["never"].take();
    assert_eq!(never("ru, BY"), serde_json::json!(["BY", "RU"]));
    assert_eq!(never("\u{feff}United Kingdom\r\nRussia\r\n"), serde_json::json!(["GB", "RU"]));
    for (group, members) in [("five-eyes", 5), ("14 eyes", 14), ("EU", 27)] {
        assert_eq!(never(group).as_array().unwrap().len(), members);
    }
    for (list, cause) in [("Korea", "ambiguous"), ("Rusia", "did you mean Russia"), (" ", "empty")] {
        assert!(asked(&["--never", list]).contains(cause), "{list}");
    }
    let only = asked(&["--only", "Kenya and South Africa"]);
    assert!(only.contains("\"TZ\"") && !only.contains("\"KE\""), "{only}");

    let area = "{\"type\": \"Polygon\",\n\"coordinates\": [[[8, 47], [9, 47], [9, 48], [8, 47]]]}\n";
    let [clean, windows] = [area.to_owned(), format!("\u{feff}{}", area.replace('\n', "\r\n"))].map(|text| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        asked(&["--never-area", file.path().to_str().unwrap()])
    });
    assert!(clean.contains("max_rtt_us") && clean == windows, "{clean} {windows}");
}

#[test]
fn a_drawn_area_is_shown_back_with_where_it_lies() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, r#"{"type":"Polygon","coordinates":[[[2,48.5],[3,48.5],[3,49],[2,49],[2,48.5]]]}"#).unwrap();
    let (code, text) = explain(&format!("--from 40,-4 --to 39,-9 --never-area {}", file.path().display()));
    assert!(code == Some(0) && text.contains("Paris"), "{text}");
}
